# Raising `windows_age_s` hid the command log

**Found by** a review of the answers, in 0.3.0.

**Shown.** After a restart with a longer age, old commands were one gap, although their files were intact.

**Cause.** The gateways' count brought back 200 ms chunks without commands, and the reader opened the commands' own files only where there was no such chunk.

**Fix.** It reads both series and unites them.

**Test.** The aggregator's `commands::windows_that_are_counted_again_hide_no_saved_command`, which came with the report as a failing test.

**Cost.** None that was seen.
