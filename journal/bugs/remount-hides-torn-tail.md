# Mounting a torn disk again withdrew a true loss

**How it showed.** A tester of the gateways' fixes tore both logs of a pair in a blackout, and started one gateway without its disk. Mounting it withdrew the loss, and 47 acked readings were missing, unmarked.

**Cause.** A log that came back counted as whole once it reached the last place that was recorded. Only a restart on the same log put its last seconds in doubt.

**Fix.** A former log keeps the window from which it was taking readings. If it comes back torn, those seconds stay lost. Where another holder is left they are unvouched, as after any restart (`core/src/catalogue/logs.rs`).

**Tests.** `a_torn_log_that_comes_back_withdraws_all_but_its_last_seconds` and `the_last_seconds_of_a_log_that_comes_back_are_doubted_while_the_other_holder_is_away` in `coordinator/tests/machine/logs.rs`, which failed before.
