# empty-region-alerts

**Found by** a review of the deployment, in 0.3.0.

**Showed:** `RegionUncontrolled` fired for good for a region without devices.

**Cause:** no controller takes a region without readings.

**Fix:** the rule leaves out regions that are known to have none enrolled. An unreachable region has no such gauge, and still fires.

**Tests:** `deploy/alerts.test.yml`, which was not run against the old rule. The case was right afterwards.
