# waiting-devices-overshoot-relief

**Fixed. Found by** raising a pushed feeder's demand in the model of [the loops](../feed-forward.md), with devices that act a second late.

**Shows:** a feeder whose demand steps from 20 to 80% of its limit is rightly told to push less. It is over its limit until the devices act, and is then given relief that it doesn't need: it falls to 35%.
Without current baselines it falls to -94%, and a step to 200% is answered with -74 to -97%. It settles within seconds, and the opposite limit caps the order.

**Cause:** while a feeder is over its limit, relief that is due and has not come counts as demand. Devices get 2.5 s before they have begun, but only 0.35 s after that, or if their baselines are outdated.

**Mended:** devices that still gave an earlier push passed for having begun. That took the first case to -18%.

**Why not more:** 2.5 s of patience for all would leave weak devices' feeders overloaded for longer than the 2 s allowed. The hello has each device's delay, but the census keeps only
whether it is over 100 ms, which a solar inverter's is too. A sum by bands of delay could set each feeder's patience.

**Ended** by [wrong-orders](../wrong-orders.md). A hello now states the wait, which the delay could not tell from a lag, and the advance for outdated baselines is capped. No case above falls under 78%. Test: `devices_that_wait_get_only_the_relief_that_the_demand_calls_for`.
