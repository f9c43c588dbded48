# station-lacks-power-without-frequency

Found by an outside test of 0.6.0.

**Showed:** in a region whose devices measure no frequency, `power_mw` was always 0 and invalid, while the API had 100 kW at full coverage.

**Cause:** the station took a frequency for the sign that any device had reported.

**Fix:** it goes by the coverage.

**Test:** `audit/cases/orders/station_lacks_power_without_frequency.py`.
