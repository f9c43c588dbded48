# newcomer-erases-offline-load

Shown by a tester of the fixes to dispatches and limits. [lost-loads-forget-offline-load](lost-loads-forget-offline-load.md) names it as left over.

**Showed:** a site of 8 kW was offline, on a feeder of 20 kW that a setpoint held at 97%. Both aggregators died, and a second site of 8 kW was switched on. The feeder went to 137%, and stayed there.

**Breaks:** no order takes a feeder past 97% of its limit at the known demand. An offline device's draw counts for 10 minutes.

**Cause:** `Uncounted::on_claims` takes the baseline of every new ticket off the offline devices' demand, since returns are sums and don't say who is back. In that doubt it chooses the overload, and not the smaller push.

**Wrong guess:** the first try passed, as the offline site's ticket had not yet ended.

**Fix:** what new tickets take off calls for no relief, but a push still leaves room for it. That ends with the next load, once all enrolled devices are counted, or after ten minutes. Until then a device that is truly back counts twice for a push.

**Test:** `a_device_that_starts_while_no_load_comes_gives_no_offline_ones_room_to_a_push`, in `crates/controller/tests/steering`, and the case of this name.
