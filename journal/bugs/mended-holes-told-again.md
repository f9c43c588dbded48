# mended-holes-told-again

**Found by** a tester of the gateways' fixes, by reading.

**Showed:** in a test of one gateway. After a second case of damage in one boot, its inventory also had the holes of the first. The catalogue takes a gateway out of the tenures there, though they may have been mended,
so they could be named as lost if the other holder had gone since.

**Cause:** the log told all holes since its start.

**Fix:** it leaves out as many lost blocks as the catalogue has checked of this boot (`gateway/src/sealed/mod.rs`, `Task::List`).

**Test:** `an_inventory_tells_only_the_holes_that_the_catalogue_has_not_checked`.

## Two suspicions that were ruled out, by reading

- An error in reading `readings.running` holds up the start only while it may pass, as for any file of the log. A bad sector is given up after 20 s, and reads as zeros. Passing over other errors would hide a log that was cut short.
- Each start appends the replacements to their file again, since a process that died may not have synced them. That costs a few bytes for each contested slot and start, until the newest is trimmed.
