# An enrolment that takes undone seats

`no_export_passes_for_whole_without_a_feeder_that_a_restore_has_undone` gives the seat of an undone enrolment to another device. That
[now needs `--force`](../bugs/restore-gives-readings-to-wrong-device.md), so the test forces it. It reaches the same state, and asserts the same.
