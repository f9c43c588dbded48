# energy-doubles-forced-move

**Open. Found by** a tester of the fix of [forced-move-counts-twice](forced-move-counts-twice.md). Release 0.6.0 has it too.

**Shows:** after the same forced move, `export energy --allow-missing` paid 412.8 s for readings that cover 387.4 s. The open files of `--final --allow-missing` had 2,064 rows for 1,937 readings. The only caveat is `missing`, though there is too much. Release 0.6.0 gives none.

**Cause, by reading:** `Part::read` in `export/src/sorted/mod.rs` hands on every row of each seat, also beyond the seat's end, and `add_quarters` counts time once only within a seat.

**Not yet tried:** the rule of `readings/twins.rs`, after the rows have been tallied against their minutes.

**Test:** the case.
