# untold-standby-drops-relief

**Found by** a tester of the core, by reading.

**Showed:** 30 batteries would draw 75 kW, and were relieved to their feeder's limit of 25 kW. The link between the two controllers was cut, and 6 s later the holder was killed.
The standby's first command had no relief. The feeder drew 75 kW, and was over its limit for 0.3 s. Without the cut it stays within the limit.

**Promise:** control.md: "no order takes a feeder past 97% of its limit, at the demand that is known", and a controller that takes over "goes on without a step".

**Cause:** `Steering::follow` in `controller/src/steering/mod.rs` notes an order of 0 once no `Told` has come for a hold of 2 s. That is right only if nobody commands.
The standby's loads still have the true baselines, but no order that it knows explains them, so `Evidence::demand_w` takes the relieved power for the demand.
After the takeover, relief returns only once a load has shown the overload.

**Fix:** a load whose devices hold a command after the last known one has lapsed proves that another controller commands. The standby then takes the orders for unknown, as one does that has just started.

**Test:** `a_standby_that_has_not_heard_the_holder_keeps_its_relief`, in `crates/controller/tests/steering`, and the case `untold-standby-drops-relief`.
