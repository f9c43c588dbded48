# Steering on the joined load

## The problem

Over three releases, each fix of a wrong order added a rule to the controller and left a remainder. It had two sums of every feeder, the gateway's load and the relays' census,
and guessed by their numbers which devices they shared. It also remembered the demand of devices that were in neither. Of 200 seeded feeders with several kinds of outage, 7 stayed overloaded and 30 were held too low.

In three more cases no message tells two worlds apart, and the controller took the side on which its own order does harm.

## The design

The gateway now [joins both sources by seat](join-by-seat.md). The controller adds only the votes, and remembers no device.

> At the known demand, no order takes a feeder past a limit, whether its silent devices are off, offline or obeying.

| Question | Choice | Why |
|---|---|---|
| Who remembers a device whose ticket has ended? | The relays and the gateway | A controller's memory died with it, and had to be told to standbys |
| The census is newer than the load | Its gain caps a push at once, and calls for relief only once the load is a second old | The new hellos may repeat what readings have shown. Counting twice is safe for a push, and not for relief |
| No loads come | The census with its lapsed seats. A push also leaves room for what only the gateway knew | Commands wait for no gateway |
| Relief beside silent inverters | It stops at the other limit | [The two worlds](bugs/relief-overloads-beside-offline-inverters.md) |
| Newcomers | They get only the free room | [The two worlds](bugs/newcomers-overload-beside-lost-link.md) |
| A load without a whole join | It is paired with the census by number, for who obeys. The demand is at least the census' own | See below |

`uncounted.rs`, `unseen.rs` and two thirds of `turnout.rs` are gone. The steering lost 774 lines and gained 313.

## Results in the seeded model

The model's gateway calls the real rule, `Joined::place`.

| Case | Before | Now |
|---|---|---|
| Mixed outages, of 200 feeders: overloaded, held too low | 7, 30 | 0, at most 9, all marked |
| Newcomers beside a lost link: overload | 1.93 s, at 161% | None |
| Offline inverters: lowest load | -190% | Within the limit |
| 85% offline: overload | 6.3 s | The same, marked |
| **Price:** inverters that have really tripped | 97% | 183%, marked |
| **Price:** two thirds join a feeder at its limit | Over 90% throughout | A dip to 11%, for 0.75 s |

The prototype also played 2,000 mixed feeders. None stayed overloaded. 70 were too low, and 69 of those had an offline site that fed in.

## The regression that the prototype had

`a_demand_that_moves_in_waves_is_followed_while_nobody_is_heard` took 2.23 s in 2 of 53 phases, against its limit of 2.

**The trace.** All readings stop at 3.5 s, as the demand rises through the limit. Devices tell their baselines at 4.8 s, as 115%, and relief comes at 5.0 s. It is right for 115%.
But the demand goes on to 124%, and a device greets again only once it has moved by 5%. So the feeder stays at 103% until 6.0 s. The order happened to be 999 of 1000, which made it look like a matter of rounding. It was not.

**Why it passed before,** by the code: for 1.7 s the old load kept the frozen readings of devices that had already greeted. Those showed that relief was due and had not come, so feedback asked for more. The join ends that double count, and with it the luck.

**The fix.** A rise that hellos tell of is taken to go on, by half of the 5% that they keep silent about. The allowance is never more than the rise, and fades with a time constant of 1 s.

| Trial | Longest overload | Other tests |
|---|---|---|
| None | 2.23 s | |
| 5% of the unheard demand, for 2.5 s after each rise of the *order* | 1.70 s | A site with late readings dips to 87%. Slow meters' relief is off by 9%, since the allowance raises the order and so feeds itself |
| 2.5%, and only as far as the demand calls for that order | 1.70 s | Slow meters' relief is still off by 4.5% |
| **2.5%, after a rise of the *demand* that devices state** | **1.70 s** | None fails |

## Loads without a whole join

The first plan was to ignore them. But controllers are upgraded before gateways, and a gateway may reach no relay. Relief would then have gone by hellos that are up to 20 s old.
So `unjoined.rs` pairs such a load with the census by number. That is the old guess, but it no longer decides a demand by itself.

The first version added the load's `unclaimed_w` to the census, as for a whole load. Without a copy, every heard device is unclaimed, so the demand counted twice and a feeder at 50% got no push at all.

## A first load without reports

After a power cut, a new gateway has readings and no reports. The demand started from the devices' power under the last order, and a change of the order then lowered the floor that would have corrected it.
It now starts from the baselines in their hellos, whenever the last load was not whole or not recent. Without that, `a_push_that_begins_with_the_first_loads_goes_by_the_baselines_in_hellos` reaches 111%. See [late-gateways-push-past-limit](bugs/late-gateways-push-past-limit.md).

Capping every push by those hellos was considered too. A device whose report is merely outdated has a still older hello, so a fall of the demand would have kept its room for 5 s. It was not built.
