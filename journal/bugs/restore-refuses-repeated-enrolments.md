# restore-refuses-repeated-enrolments

**Found by** a tester of the operator's tools, in the fix of [restore-gives-readings-to-wrong-device](restore-gives-readings-to-wrong-device.md).

**Showed:** after a backup, a file of 400,000 devices was enrolled, and then a file of one. After the restore, each was refused with "repeat the undone enrolments first, in their order", though they came in that order.
Only `--force` gets on from there, and it takes the wrong order too.

**Promise:** backup.md: send the same files again in the same order, and only another order needs `--force`.

**Cause:** `Seatings::of` in `coordinator/src/state/seatings.rs` takes a feeder's seats with the same first window for one enrolment. A large file gets a longer lead, so the next can hold from the same window.
The memo then has one digest for both, which neither file matches.

**Wrong guesses:** that any two enrolments in a row show it. Eight of one device each held from eight different windows.

**Fix:** the replicated state notes the seat at which such an enrolment begins, and the memo's digests are cut there.

**Weighed:** giving each enrolment a later window than the last. More than five a second would then put revocations off without bound. And passing any file that fills only a part of a digest's seats, which would let a wrong one through.

**Cost:** up to 100 kB of the state, in format 5.

**Test:** the case `restore-refuses-repeated-enrolments`.
