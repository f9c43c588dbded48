# founders-wait-for-time

**Showed:** founders that restarted before the cluster was formed never got a time, and so never formed it.

**Found by** a failing test of new coordinators.

**Cause:** they had saved a time, so the next start waited for devices. Relays hear none without a roster.

**Fix:** no time is saved before the founding.

**Tests:** `founders_that_restart_before_the_founding_still_get_the_time`.
