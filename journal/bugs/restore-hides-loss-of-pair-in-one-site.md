# restore-hides-loss-of-pair-in-one-site

**Found by** a tester of the operator's tools.

**Showed:** while the other site was off, two gateways of one site became a pair. That site was then destroyed. After the restore their readings were gone, and nothing was `stale` or named as lost.

**Cause:** two gateways of one site were taken for no pair, wherever there was another site.

**Fix:** any two may have been one (`may_be_a_pair` in `core/src/catalogue/untracked.rs`).

**Test:** `two_logs_that_are_lost_with_the_coordinators_may_have_had_any_feeder_even_in_one_site`, which demanded the opposite before, and the tester's case.

**Cost:** a restore after the loss of a site with two gateways names the time since the backup as a loss, even if another site has every reading. Pages still give those readings, as `stale`, and an export needs `--allow-missing`.
