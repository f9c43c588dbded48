# Readings of two intervals counted one device nearly twice

**Found by** a review of the design, in 0.3.0.

**How it showed.** A reading of 200 ms and then slots 1 to 7 at 25 ms, each of 1,000 W, gave one device and 1,875 W.

**Cause.** A reading's bit is its seat, window and slot, whatever the interval, and slots of different intervals overlap.

**Fix.** The ledger keeps two bits of interval for each seat, only in windows that have a reading of under 200 ms (`gateway/src/intervals.rs`). A reading with another interval than its seat's
others in that window is refused with verdict 3. The copy learns the intervals from each block's timing column, so the rule holds after a move or a restart.

**Test.** `a_seat_has_one_interval_in_a_window_also_after_a_change_of_owner` in `gateway/src/intake/tests.rs`. It was not run against the old code.

**Cost.** The copy reads one more column of each block. A window with fast devices takes two more bits for each seat.

## Two owners

In a handover or a failover, two owners can each take one of the intervals before they have compared. That is [two readings for one slot](two-readings-one-slot.md), with slots that overlap instead of being the same, and it can't be prevented for the same reasons.
The protocol forbids a device to change its interval within a window.

The window is now always named as a loss, and `stale`. Within the horizon the owner's ledger finds it: `two_intervals_that_two_owners_have_taken_are_found_when_their_blocks_meet`.
A later block was not checked. It now is, when it is united with a log or makes a supplement: `uniting_names_a_window_in_which_a_seat_has_two_intervals` in `store/tests/contests.rs`.

## Ended in 0.5

Both readings [stay](../keep-both.md), and the window has `conflicts` in place of a loss. The test is `a_window_counts_a_device_once_and_says_that_its_readings_conflict` in `store/tests/conflicts.rs`.
