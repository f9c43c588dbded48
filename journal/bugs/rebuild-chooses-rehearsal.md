# rebuild-chooses-rehearsal

**Showed:** the real cluster lost its disks within minutes of a rehearsal's start. `rebuild` took the rehearsal's roster and settings, without a word.

**Found by** a tester of the operator's tools.

**Cause:** only a manifest that is newer than the rehearsal shows that the older cluster still ran, and that came with the next sealed period.

**Fix:** aggregators look for a younger cluster every 10 s, and then write their manifest at once.

**Tests:** `a_cluster_that_has_nothing_new_to_record_still_shows_that_it_outlives_a_rehearsal`.

**Cost:** one short listing every 10 s for each aggregator.

**Left:** a rehearsal that ran only while the real cluster could not write looks like a real rebuild.
