# energy-skips-outage

**Found by** an outside test of 0.6.0.

**Showed:** The range of `export energy` began in a blackout. It gave 12 rows for 6 devices and 5 quarters, and no caveat. So 2,700 s of each device's gap vanished, and adjoining ranges didn't add up.

**Cause:** The export began at the first published minute of its range, which spares `--from 0` the decades since 1970.

**Fix:** It skips only the time before the cluster's founding.

**Cost:** With `--allow-missing`, deleted time now has rows too, whose `gap_cause` is `deleted`.

**Test:** the case `energy-skips-outage`.
