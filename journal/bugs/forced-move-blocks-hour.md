# forced-move-blocks-hour

**Fixed. Found by** a tester of the fix of [forced-move-counts-twice](forced-move-counts-twice.md), which brought it.

**Showed:** both gateways of a feeder were cut off for 20 s, and 5 devices were moved with `--force`. Over two hours later every node ran, and nothing was lost. `export --final` still exited 2 with `out_of_reach`, and left the hour for a next run that can do no better. The `whole_until` of both kinds of follower stood 152 minutes back, so their cursors keep all since. That was so in 2 runs of 2. Release 0.6.0 writes the hour. Its followers pass too, unless the windows count more devices than are enrolled.

**Cause:** the windows are now `stale: roster` for good, and no client takes that cause to last. `Cause::of` in `export/src/sorted/flaws.rs` makes it `OutOfReach`, `judge` in `follow/readings/check.rs` leaves `Stale(Roster)` open, and `on_page` in `follow/windows/region.rs` closes only final or lost windows.

**Fix:** `/v1/stock` lists those times as `overstays`. Once such a time has settled, followers deliver all that the gateways hold, name a gap with the cause `forced`, and pass on. `export --final` writes the hour with the cause `unchecked` and exits 1, unless it found fewer readings than the minutes count. A new `stale_cause` was the other option, but nodes and programs of 0.6.0 could not have read it.

**Cost:** such an hour is written no sooner than an hour after its end. `export energy` still needs `--allow-missing` for that time.

**Test:** the case.
