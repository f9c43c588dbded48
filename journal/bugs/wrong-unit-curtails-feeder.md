# wrong-unit-curtails-feeder

**Open in part. Found by** a reader of the manual. It came with the fix of [lowered-limit-hides-large-device](lowered-limit-hides-large-device.md).

**Showed:** an inverter of 800 W states all its figures in mW, beside 19 homes. It can be curtailed, so it was believed without any bound. Its relief took the homes past their limit,
and the region gave 41 kW for a droop of 12 kW, since it made up for headroom that doesn't exist.

**Fix:** no such device is believed beyond 1 MW, which no reading can state. A smaller one is *outsized*, and returns sum it apart. Orders are then right whether or not it is real:

- Its feeder gives relief and nothing else. Its headroom is no part of a dispatch, the droop, the gain or the reserve.
- The relief stops where the other devices alone would reach the higher of the feeder's limit and the default.

**Cost:** a real park of over twice both limits is still curtailed, but its feeder offers no reserve until one of them is raised. One of ten times the default may get too little relief. `Claims` has two new fields at its end.

**Left:** the homes still get relief that nobody needs, and it can take them past a limit that is below the default.

**Why:** a real park sends the same messages, and all devices of a feeder get one order. With a park of 300 kW under a limit of 50 kW, that must be at least 60%. Without it, the homes bear 18%. Only a rating in the roster could tell the two apart.

**Tests:** those of `steering/outsized.rs` and `a_device_is_outsized_for_as_long_as_its_feeders_limit_makes_it_so`, which were seen to fail without the fix, and `known_wrong_unit_curtails_feeder`.
