# restore-gives-readings-to-wrong-device

**Found by** a tester of saved readings, in 0.5.0.

**Showed:** two enrolments were repeated in the other order after a restore. All 98 exported rows of the two devices had the other household's power.

**Cause:** readings name only a seat, and nothing recorded who had had the seats.

**Fix:** the memo has a digest of the devices that each recent enrolment seated on each feeder. An enrolment that would give those seats otherwise needs `--force`, and none is taken
unforced before the memos are in. The digests go by feeder, so enrolments that share none may come in any order. The devices' ids themselves would make a memo of 80 MB.

**Test:** `undone_enrolments_are_repeated_only_in_their_order`.

**Cost:** up to 250 kB of memo, for the last 16,384 pairs of an enrolment and a feeder. An undone file that is split, or lost, needs `--force`. A forced enrolment still gets the seats' old readings in an export with `--allow-missing`.
