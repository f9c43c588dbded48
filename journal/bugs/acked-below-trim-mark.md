# acked-below-trim-mark

**Found by** a review of storage, in 0.3.0.

**Showed:** after a first start with clocks an hour ahead, and new coordinators, 313 readings were acked and all three logs were empty.

**Cause:** a log drops blocks before its trim mark, and the commit succeeded all the same. Admission and acks went by the clock alone.

**Fix:** an owner acks no commit with a reading before the mark, and a copy confirms none. A gateway whose mark lies within the horizon takes no readings
and counts as no copy, so its feeders move and an alert fires. While it counted, every feeder showed as on one copy. Coordinators that start resume beyond the time at which the log was trimmed.
A folder that never had a reading forgets its mark at a start, so the operator's correction works at once.

**Tests:** `a_log_that_never_had_a_reading_forgets_how_far_it_was_trimmed` in `store/tests/lineage.rs`, and `rig/deterministic/tests/logs.rs`.

**Cost:** a gateway that joins with a folder from a trial in the future is of no use until it is emptied, or time has caught up.
