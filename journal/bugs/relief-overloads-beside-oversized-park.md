# relief-overloads-beside-oversized-park

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** an unrated park fed in 150 kW and chargers drew 110, which is 80% of a limit of 50 kW. The chargers were curtailed, and the feeder went to 300% and stayed near 200%.

**Cause:** a power beyond the rating counts as 0, so the feeder seemed to draw 110 kW. Pushes left room for what the park said, and relief didn't.

**Fix:** relief stops at the other limit by the park's word too. The feeder now goes to 97%.

**A second cause,** which the model showed: after a start or a stop, no load shows any device to obey, so that bound was void for the first round, and the feeder went to 162%. Such a load now refutes nothing.

**Cost:** a device that feeds in by a wrong unit can keep its feeder from relief. The two look alike, so the feeder is marked `at_risk`, and `status` names the device.

**Tests:** the case, and `relief_stops_at_the_other_limit_beside_a_park_that_is_beyond_the_rating`.
