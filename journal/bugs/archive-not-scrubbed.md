# archive-not-scrubbed

**Found by** a review of storage, in 0.3.0.

**Showed:** by reading. The last local copy went on a check that was a day old, objects were compared by size only, and roster and manifest were never read back.

**Fix:** a holder reads the whole object just before the gateways delete the file, and uploads it again unless it is sound (`history/uploads.rs`). Aggregators scrub the objects
(`archive/src/scrub.rs`), and at once one on which a query has failed. A damaged object is no copy: it is uploaded again, or mended and salvaged like a damaged file. Records are read back
when written, rosters and manifests again each hour, and lists each day. The last two rosters and manifests are kept, and `rebuild` takes the newest that it can read.

**Tests:** in `archive/tests/upkeep.rs`, `the_scrub_finds_a_flipped_bit_and_the_object_counts_again_once_it_is_put_back`, `an_object_that_a_query_has_failed_on_is_read_at_once` and
`one_damaged_record_stops_no_rebuild_and_is_written_again`. In `coordinator/tests/machine/sealing.rs`, `no_file_leaves_the_gateways_before_the_manifest_has_it_and_its_object_is_read_again`.
The old code has none of these calls.

**Cost:** each object is read back twice in place of once, and each aggregator reads up to 16 MiB/s.

**Left:** at that rate a pass takes over 7 days beyond 10 TB. A year of the full fleet would need 3 GB/s.
