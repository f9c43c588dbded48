# The wrong hour, and two figures of the check

| Test | Before | After | Why |
|---|---|---|---|
| `wrong-hour-stays-for-months` | Expected to fail. Demanded that an hour is made up within a day | Must pass. Demands no jump, and `time_unsure` on every window since the power cut. The control demands no mark | [No pace is safe](../bugs/wrong-hour-stays-for-months.md) in both worlds |
| `the_example_keeps_what_it_says_and_a_size_that_does_not_is_named` | 23.8 hours | 23.7 hours | How long a size lasts is now rounded down |
| The three tests of the format's gate in `coordinator/tests/machine/upgrade.rs` | Format 4 to 5 waits for coordinators, and a second gate for readers | Format 5 to 6 waits for a coordinator, an aggregator and a gateway in turn | One gate replaces both |
| `dates_are_unsure_from_when_the_wall_clocks_are_disproved_…` | No mark if two of three clocks are 6 s behind, and the third gives the time | A mark then, and none if only one is behind | Most wall clocks are over 2 s from cluster time, which is the new rule |
| `way-back-drops-readings-unmarked` | By name, expected to fail: copies of old folders under 0.5.0 | In CI: the same copies under this release, and the power cut that they equal. By name, `way-back-names-its-loss` plays the manual's way to 0.5 | No code of this release runs in the old test, so nothing could make it pass |
