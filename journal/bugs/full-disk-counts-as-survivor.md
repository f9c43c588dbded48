# full-disk-counts-as-survivor

**Found by** an outside test of 0.6.0.

**Shows:** three sites have a gateway each, and one disk is full. `status` says that the cluster would survive the loss of any one site. After another gateway's death, 0 of 18 devices got an ack in 30 s.

**Cause:** `site_losses` asked whether saved readings would be left, and not whether new ones could be saved.

**Fix:** each entry has `acks_survive`: two gateways are left whose disks take writes, and that reach each other. `status` prints `LOSING SITE … would cost: acks`, and `nordlicht_vital_sites` has the part `acks`.
The check that a rolling restart waits for shares that function.

**Cost:** a cluster with only two gateways now says that a site's loss would stop the acks, which was always so.

**Test:** the case.
