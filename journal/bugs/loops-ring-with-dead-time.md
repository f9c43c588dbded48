# loops-ring-with-dead-time

**Found by** a tester of devices and clients.

**Showed:** with batteries that act 0.7 to 1.5 s after an order, a limited feeder swung between -188% and 383% of its limit for good, and a dispatch between 72% and 136%.

**Cause:** both loops modelled lags and no dead time. Power that had not moved yet passed for more demand, for weak devices, or for a lag of 20 s, and each of those raised the order.

**Fix:** what devices owe is a range, over every dead time up to 2.2 s that their moves have not ruled out. Trust, gain and demand change only as far as the whole range demands.

- Lags are fitted behind eight dead times, which also rules those out. For quick devices the range closes within a second of the first step.
- A limit that has not been passed is approached by the widest range. So a first overload's relief stops at the other limit.
- An overload that stands still and then ends in far too much relief teaches the feeder its dead time. Later ones wait that long before they ask for more.

**Tests:** `it_is_met_by_devices_that_act_after_a_dead_time`, `devices_that_act_after_a_dead_time_overshoot_once_and_settle`.

**Cost:** a controller that starts and takes over within a second of a dispatch's start converges 0.5 s later, and its test allows that. Devices without a report that are weaker than the guess are made up for 2 s later.

**The first overload** still went to the other limit. Where devices report their headroom, relief that may only be late now stops at 15% of the limit, or at 1.5 times the excess, for 2.6 s.
Devices that give far less than they say get the rest only then.

**Left:** devices that report no headroom, and are stronger than the guess, can still pass the other limit once (`known_loops_ring_with_dead_time`). Until their dead time has passed,
their readings are just those of empty batteries, which must get the full order within 1.5 s. So no rule serves both.
A delay of 250 ms is enough for a milder form: in the model, a first overload's relief takes the load to 48% of the limit, and it is back at 90% after 4 s. The outside check saw the like on starved cores.

**Failed:** one range of 2.2 s for all feeders made narrow limits unsteady and quick feeders sluggish. Sharing every feeder's modelled response with a new standby made 1% of random dispatches overshoot by over 40%.
The stop at 15% for devices without a report kept weak ones over the limit for 7 s. A stop at 35% or 50% was too late for slow batteries.

**Ended** by [steering by the census and the baselines](../feed-forward.md). Every device claims its headroom, and relief never exceeds what takes the feeder to its other limit. The tests are in `steering/slowness.rs`, and `relief_without_baselines_does_not_reach_the_other_limit_behind_a_dead_time`.
