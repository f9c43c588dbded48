# unheard-overload-seen-late

**Fixed. Found by** a test of release 0.4.0, which [the new loops](../feed-forward.md) failed.

**Shows:** if demand rises among devices whose readings have just begun to be lost, the overload is seen after up to 6.5 s. A push goes on meanwhile. With 95% of a feeder unheard, the model's
overload of 12% has the full order after 2.8 s, and ends after 4.5. The old loop ended it in 2.

**Cause:** such devices tell their demand only in hellos. They say that they lack acks after 3 s, and greet every 3.2 s.

| Option | Outcome |
|---|---|
| Scale the heard up to the enrolled | The old loop. It curtailed a feeder at 80% whose inverters slept |
| Use the census' sum of all baselines | Hellos of heard devices are up to 20 s old. As the demand, that hid a rise for 15 s. As a floor, on paper, it would curtail for as long after a fall, and gain only where tickets are short |
| Let a device greet at once when its baseline changes and it has had no ack for 1 s | Not built. It would end this, but adds hellos just when gateways are overloaded, and changes the protocol |

**Ended** by [wrong-orders](../wrong-orders.md). The third option was built, with a bound on its rate. The same overload now has its relief within 2 s, wherever the loss begins. Tests: `an_overload_among_devices_that_have_just_gone_unheard_ends_in_time`, and the case of this name.
