# files-of-cut-off-majority-lost-after-restore

**Found by** a tester of the operator's tools.

**Showed:** two coordinators and two gateways of one site were only cut off, and the operator restored the rest. Both sides sealed the same time with different bounds. The far side's files were never listed, and went
with their gateways' removal: a fifth of the acked readings, with no loss named.

**Cause:** a file that overlaps a period with other bounds can't enter the catalogue. The restored cluster sealed on, since every tenure that it knew had a holder on its side.

**Fix:** it seals nothing while two gateways have not been heard since the restore (`Catalogue::strays`, `coordinator/src/history/sealing.rs`). When they return, their files are taken over first, and the others supplement them.
Removing one of such a two needs `--force`.

**Test:** `nothing_is_sealed_after_a_restore_until_one_of_two_gateways_that_may_be_cut_off_is_back_or_removed`.

**Cost:** after the real loss of a site, the logs grow until the operator has removed all but one of its gateways. Nothing tells that from a cut.

**Left:** gateways that are removed by force though they still run. If they are added again, their files of a time that both sides have sealed stay on their disks, unlisted.
