# device-export-hides-open-time

**Found by** an outside test of 0.6.0.

**Showed:** A gateway was away for an hour. `export --device` gave 28 rows without a caveat, and 31 after the gateway's return. `export readings` said `not_final`.

**Cause:** The export took any time over 30 minutes old for final.

**Fix:** A page of a device's readings has `final`, by the catalogue from before the read, and the export goes by that.

**Cost:** An aggregator of 0.6.0 doesn't send the field, so its pages all count as `not_final`.

**Test:** the case `device-export-hides-open-time`.
