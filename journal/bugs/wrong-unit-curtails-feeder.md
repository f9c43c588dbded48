# wrong-unit-curtails-feeder

**Open in part. Found by** a reader of the manual. It came with the fix of [lowered-limit-hides-large-device](lowered-limit-hides-large-device.md).

**Showed:** an inverter of 800 W states all its figures in mW, beside 19 homes. It can be curtailed, so it was believed without any bound. Its relief took the homes past their limit,
and the region gave 41 kW for a droop of 12 kW, since it made up for headroom that doesn't exist.

**Fix:** no such device is believed beyond 1 MW, which no reading can state. A smaller one is *outsized*, and returns sum it apart.
Its feeder gives relief and nothing else, and its headroom is no part of a dispatch, the droop, the gain or the reserve. So the region's power is right whether or not it is real.

**Cost:** a real park of over twice both limits is still curtailed, but its feeder offers no reserve until one of them is raised. `Claims` has a new field at its end.

**Left:** the homes still get relief that nobody needs, and it can take them past their limit.

**Failed:** relief that stops where the other devices alone would reach the limit [left a real park's feeder overloaded](outsized-park-stays-overloaded.md).
That park sends the same messages, and all devices of a feeder get one order. Only a rating in the roster could tell the two apart, so the honest device comes first.

**Tests:** `it_neither_takes_a_part_of_a_dispatch_nor_adds_to_the_droop` and `a_device_is_outsized_for_as_long_as_its_feeders_limit_makes_it_so`, which were seen to fail without the fix, and `known_wrong_unit_curtails_feeder`.
