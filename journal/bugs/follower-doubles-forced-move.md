# follower-doubles-forced-move

**Open. Found by** a tester of the fix of [forced-move-counts-twice](forced-move-counts-twice.md). Release 0.6.0 has it too.

**Shows:** both gateways of a feeder were cut off for 20 s, and 5 devices were moved with `--force`. Their acks were lost, so they sent the readings again from their new seats. A follower delivered 119 and 126 readings twice, in 2 runs of 2, with no caveat and no gap.

**Cause, by reading:** only `export readings` and the pages leave out a reading that is beyond its seat's end. `rows_of` in `export/src/follow/readings/devices.rs` knows only when a seat began.

**Since then:** once that time has settled, `gaps.csv` [names it](forced-move-blocks-hour.md) with the cause `forced`. The rows still come twice.

**Not yet tried:** the rule of `readings/twins.rs`, or a caveat on each row beyond its seat's end. A row that left before the follower knew of the move needs a named gap.

**Test:** the case.
