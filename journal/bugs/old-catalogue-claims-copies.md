# old-catalogue-claims-copies

**Found by** a tester of the answers, by reading.

**Showed:** only in a test. An aggregator that heard the gateways and no coordinator counted a copy that had since been moved and deleted.

**Cause:** a deletion doesn't change a gateway's stamp. Only trimming showed an aggregator that its catalogue was old.

**Fix:** a gateway reports the version of the catalogue by which it last deleted a file. An aggregator with an older one claims two copies of no feeder (`aggregator/src/copies.rs`, `is_behind`).

**Test:** `a_catalogue_that_is_older_than_a_deletion_vouches_for_no_copy`.

**Cost:** none while the catalogue arrives within the 5 s that a file outlasts its entry.
