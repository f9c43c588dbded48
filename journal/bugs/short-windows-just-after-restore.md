# short-windows-just-after-restore

**Found by** the outside check, in 1 of 4 runs of its plan `missed-restores`.

**Showed:** for about a second after a restore, a feeder that had moved since the backup had windows with 0 of 10 readings, and not `stale`.

**Cause:** gateways that the restored map doesn't name had saved them. The restored owner and copy agreed before they had gathered those logs. Marking the undone time until the
resume hid that only if the operator was slower than the gateways.

**Fix:** windows from before an aggregator's start are `stale` until the feeder's owner has taken the offer of every untracked log that is present, and while a pair of them
is away (`copies.rs`).

**Test:** `after_a_restore_recent_windows_are_stale_until_their_owners_have_taken_what_the_other_logs_have`.
