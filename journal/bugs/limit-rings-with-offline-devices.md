# limit-rings-with-offline-devices

**Found by** a review of the fixes. It came with that of [limit-lost-with-offline-devices](limit-lost-with-offline-devices.md), and was never released.

**Showed:** when 60% of a limited feeder's devices went offline and the rest had a dead time, it swung between -125% and 375% for good.

**Cause:** the demand of the offline devices was worked out from the model without a dead time. So each error of the model counted 2.5 times, and showed overloads that did not exist.

**Fix:** their mean demand changes only as far as every possible dead time demands, with a time constant of 400 ms.

**Test:** `and_do_not_ring_for_it_behind_a_dead_time`.
