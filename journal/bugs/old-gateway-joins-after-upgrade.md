# old-gateway-joins-after-upgrade

**Found by** a tester of the operator's tools.

**Showed:** once all nodes had this release, and gateways took carried readings, a gateway or aggregator of 0.5.0 on an empty folder was admitted. It can't read blocks that have those.

**Cause:** the coordinators looked at releases only until they had logged that all readers were upgraded.

**Fix:** from then on, the heartbeats of a gateway or aggregator that reports 0.5.0 don't count. It shows as down and gets no work, and the coordinators' logs say why.

**Not covered:** such an aggregator still answers requests that are sent to it. The case of this name shows that, with a binary of 0.5.0.

**Test:** `a_gateway_that_goes_back_to_0_5_after_the_upgrade_counts_as_down`. It has not been run without the fix, nor with a binary of 0.5.0.
