# dispatch-mislearns-against-frequency

**Found by** a review of the fixes.

**Showed:** while the frequency cancelled 92% of a dispatch, the region gave 30% where 8% was owed, and 120% for 27 s afterwards.

**Cause:** trust in the devices' word was learned from the net order. Against so small an order, 40 W of error in a baseline is a large share.

**Fix:** nothing is learned while the frequency cancels over half of the offset.

**Test:** `nor_do_they_while_the_frequency_nearly_cancels_it`.

**Left:** a dispatch that is itself no larger than the baselines' error is misjudged in the same way.
