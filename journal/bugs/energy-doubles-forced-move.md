# energy-doubles-forced-move

**Fixed. Found by** a tester of the fix of [forced-move-counts-twice](forced-move-counts-twice.md). Release 0.6.0 has it too.

**Showed:** after the same forced move, `export energy --allow-missing` paid 412.8 s for readings that cover 387.4 s. The open files of `--final --allow-missing` had 2,064 rows for 1,937 readings. The only caveat is `missing`, though there is too much. Release 0.6.0 gives none.

**Cause:** `Part::read` in `export/src/sorted/mod.rs` hands on every row of each seat, also beyond the seat's end, and `add_quarters` counts time once only within a seat.

**Fix:** once a seat's rows have been tallied against their minutes, those beyond the seat's end are left out if the device has saved them on its next seat, by the rule of `readings/twins.rs`.

**Cost:** one more fetch for each seat that has such rows. The hour's minutes still count both readings, and are marked. An export of some feeders finds a twin only on those feeders.

**Test:** the case.
