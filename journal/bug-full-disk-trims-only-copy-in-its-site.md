# full-disk-trims-only-copy-in-its-site

**Found by** a tester of the core.

**Showed:** a gateway with a full disk was alone in its site. A period was sealed in the other site, and the gateway trimmed its log. The loss of that site then lost readings that had been acked in both.

**Cause:** every source of a sealing trimmed, wherever the files were.

**Fix:** a source whose log is the only copy in a second site is awaited instead (`history/sealing.rs`, `keepers`). It trims after its supplement, for which it fetches the files.

**Test:** `a_full_gateway_that_is_alone_in_its_site_trims_no_reading_that_is_sealed_only_in_the_other`.

**Cost:** such a disk gets no room from trimming. The operator or retention has to free some, and those windows are not `final` until then.
