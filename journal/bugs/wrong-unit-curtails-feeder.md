# wrong-unit-curtails-feeder

**Fixed. Found by** a reader of the manual. It came with the fix of [lowered-limit-hides-large-device](lowered-limit-hides-large-device.md).

**Showed:** an inverter of 800 W states all its figures in mW, beside 19 homes. It can be curtailed, so it was believed without any bound. Its relief took the homes past their limit,
and the region gave 41 kW for a droop of 12 kW, since it made up for headroom that doesn't exist.

**First fix, now removed:** no such device is believed beyond 1 MW, which no reading can state. A smaller one is *outsized*, and returns sum it apart.
Its feeder gives relief and nothing else, and its headroom is no part of a dispatch, the droop, the gain or the reserve. So the region's power is right whether or not it is real.

**Cost:** a real park of over twice both limits is still curtailed, but its feeder offers no reserve until one of them is raised. `Claims` has a new field at its end.

**That left** the homes with relief that nobody needed. Homes of 38 kW drew up to 84 kW, under a limit of 80.

**Failed:** relief that stops where the other devices alone would reach the limit [left a real park's feeder overloaded](outsized-park-stays-overloaded.md).
That park sends the same messages, and all devices of a feeder get one order. Only a rating can tell the two apart.

**Second fix:** each feeder has [a rating](../belief.md#the-rating). A larger device gets no ticket and causes no relief. Pushes leave room for it, and `status` names it.

**Tests:** `a_device_over_its_feeders_rating_is_named_and_is_in_no_sum_that_calls_for_relief`, and the case `wrong-unit-curtails-feeder`, which is wrong on 0.5.1. The cases with real parks [now rate them](../changed-tests/0.6-safeguards.md).
