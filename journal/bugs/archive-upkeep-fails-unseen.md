# archive-upkeep-fails-unseen

**Found by** a review of the guards and a review of storage, in 0.3.0.

**Showed:** with a key that couldn't list, files left the gateways and no roster was archived. With one that couldn't delete, no missing object was reported. No gauge moved.

**Cause:** the upkeep was one chain of calls that ended at the first error, which was only logged. Files left without regard to the records.

**Fix:** listing, records, deletions and the scrub are separate duties (`archive/src/upkeep.rs`). One object that can't be deleted holds up no other. An aggregator tells the
leader which version of the catalogue its manifest covers, once roster, lists and manifest have been read back, and no file leaves without that word from the last 30 s.
`archive_unkept_seconds` counts from the start of the first round that failed or hasn't ended, and `ArchiveUnkept` fires on it.

**Tests:** `each_duty_that_the_store_refuses_is_a_trouble_until_it_is_done` in `archive/tests/upkeep.rs`, `no_file_leaves_the_gateways_before_the_manifest_has_it_and_its_object_is_read_again`
in `coordinator/tests/machine/sealing.rs`, and `deploy/alerts.test.yml`. They use new calls, so only the cases were seen to fail before. Both are right.

**Cost:** while no aggregator can keep the records, the gateways' disks fill.

**Left:** the simulation doesn't run the upkeep: its aggregators say that the records are written.
