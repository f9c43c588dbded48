# Changed tests: closing and sealing

These are their author's notes. A second reader has accepted each.

| Test | What changed, and why |
|---|---|
| `a_loss_holds_up_no_other_window_of_its_period` | It demanded that a loss which may be withdrawn keeps its period from `final`, which was [the bug](../bugs/lost-log-keeps-period-unfinal.md). It now demands the opposite, and that a later file counts only for the loss |
| `blocks_of_closed_time_are_late_unless_a_counted_file_has_them` | Its last loss now lies in the block's own time. One elsewhere in the period no longer keeps that block's windows from `final` |
| `known_stale_outlasts_a_return` | Its seed must now pass. Two tests in `feeds.rs` show the causes, and depend on no seed |
| The simulation's past | Any feeder could be sealed ahead by any amount. Now all must be level, as in 0.5.0, but for a period that was cut in the run's last second |
| `time_that_resumes_too_soon_costs_no_acked_reading` | It is back. The five seeds' own faults no longer misdate a reading, so it keeps a pair away while the time resumes. Each seed must have a conflict, where one of five had been enough |
