# A returning gateway deleted the only copy in its site

**Found by** a tester of the core, with gateways in two sites. One missed a sealing, fetched the file for its supplement, trimmed its log and deleted the file. The loss of the other site then lost acked readings.

**Cause.** A fetched file was surplus if any two other holders were present, whatever their sites.

**Fix.** That of [good-copy-deleted](good-copy-deleted.md): a supplement deletes nothing, and shedding keeps two sites.

**Test.** `a_supplement_gives_up_no_copy_that_is_the_only_one_in_its_site` in `coordinator/tests/machine/sealing.rs`.
