# relief-overshoots-after-relays

**Open. Found by** [an outside check](../checks-of-0.6-power.md#relief-overshot-once), once in about 70 restarts of both relays, on a machine with a load of over 100.

**Showed:** a feeder was relieved from -200% of its limit. Both relays were killed for 1 s, and the devices reverted. As commands came back, the feeder drew 120% of its limit for 0.13 s. Nothing says whether 0.5.1 can do the same.

**A guess, by reading:** `Feeder::relief` stops at the other limit for the devices that the newest load doesn't refute. A late load still shows most devices without a command after the region's outage has stopped excusing that.
So relief is sized for the few, and all of them obey.

**Tried in the steering model,** on a feeder at 200%:

| Trial | Result |
|---|---|
| 50 to 85% of the devices get no commands for 2.5 to 10 s, and then get them again | No overshoot in 15 runs. The order rises up to sixfold, and the load never falls below 96%. So deafness alone is not the cause, and the relays' restart matters |
| Stop relief at the other limit for all counted devices | Two tests fail: a few devices that could hold the feeder leave it at 109%. Not kept |

**To try:** the model's restarts of both relays, with loads that come late. And a bound by `may_obey`, which counts a device out only once its refusal has lasted.

**Test:** none.
