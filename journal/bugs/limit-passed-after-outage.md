# limit-passed-after-outage

**Found by** the outside check. A model of outages then showed the other rows.

**Showed:** a step of the frequency holds a feeder of batteries at its limit. Every server is paused for 2.6 s, so the devices fall to their defaults. When control returned, it drove
the feeder to 188% of its limit.

**Cause:** the controller took devices to give a push that they didn't give. So it thought the feeder's own demand lower, and added as much again.

| When | Peak in the model | Why | Fix |
|---|---|---|---|
| Servers pause for longer than the hold | 191% | A report from before the lapse passed for an unknown holder's order | Only a report from after it does, and only if devices hold a command |
| The first commands afterwards are lost | 178% | Loads were asked who obeys only from 600 ms on | A load in which none obeys always voids the orders of its time, and no later ones |
| Commands are lost for about as long as the hold | 214% | The devices hold an older order and say that they follow, or lapse for a moment | A push that the load doesn't show makes no room for that long |
| Half of the devices are deaf, offline or off, and return | 190% | The others had been given their room | A push is sized for all that were heard in 100 s |
| All controllers start afresh | 202% | They guessed the order from one report | Such a load counts as demand in full |
| Chargers reboot, or batteries return beside heat pumps, in a dispatch | 139% of it | Their way back passed for another lag or strength | Nothing is learned for 6 s after a return, and delivery is held against the classes that obey |

**Tests:** `controller/tests/steering/outages.rs` plays 24 causes of 7 lengths on 4 fleets. No limit is passed by 3% there. `seeded.rs` adds late and lost loads, and dead times. The drill that showed 121% now stays at 98%.

**Cost:** while some of a feeder's devices don't obey, their part of its room goes unused, and other feeders make up for it. After all controllers have restarted within 2 s, a limited feeder's push
starts from none and is back in some seconds, and a dispatch of chargers overshoots by a quarter.

**Failed:** doubting for good a push on devices that never say that they follow kept them at the bound of the guess. If none of them reports headroom, a controller now does that only in its first 10 s of orders. So commands that are
lost for longer can still [find the full order](restarted-controller-triples-deaf-feeders-load.md).

**Left:** a feeder of which no running controller has had a load is not limited, and until its first report the devices' strength is a guess. Any push could overload it, so the only safe order is none, and the answer to the frequency would wait for telemetry.
