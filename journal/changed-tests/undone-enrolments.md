# Three cases of restores demand more

- `forced-enrolment-unguards-the-next` now resumes, and needs a harmless enrolment to pass unforced, before it tries the wrong one. So refusing every enrolment no longer passes. It still fails without the fix.
- The three cases of `undone_move_doubles_readings.py` also demand an ack for the backlog of each device that was not moved. In `many-undone-moves-double-readings`, one of those loses its last second on the way up.
- `way-back-destroys-readings` shares its set-up with a new case in `ways_back.py`. Its steps and its verdict are the same.
- `restore-takes-final-back` became two. `undone-enrolment-ends-final` has its steps, and also demands the same figures as before. The old name now demands `final` before the `resume`, which is the half that is open.
