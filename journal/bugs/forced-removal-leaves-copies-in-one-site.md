# forced-removal-leaves-copies-in-one-site

**Found by** a tester of the operator's tools.

**Showed:** a running gateway was removed with `--force` while its neighbour in the site was down. Both copies of its files were then in the other site, whose loss lost acked readings.

**Cause:** force lifted the [check of sites](removal-leaves-copies-in-one-site.md), which already passes a gateway that is down.

**Fix:** it holds with force too. Such a removal has its own entry in the log, `ForcedRemoval`, so that earlier ones replay as they ran.

**Test:** `force_removes_no_running_gateway_that_has_the_only_copy_in_its_site`.
