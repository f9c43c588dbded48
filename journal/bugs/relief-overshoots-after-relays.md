# relief-overshoots-after-relays

**Fixed. Found by** [an outside check](../checks-of-0.6-power.md#relief-overshot-once), once in about 70 restarts of both relays, on a machine with a load of over 100.

**Showed:** a feeder was relieved from -200% of its limit. Both relays were killed for 1 s, and the devices reverted. As commands came back, the feeder drew 120% of its limit for 0.13 s.

**Cause:** relief is sized for the devices that are seen to obey. A device that returns says so, and is taken to obey until its lack has lasted for a round and the load's age. That time ran on the controller's clock, with the age as it was when the wait began.
So if loads stalled just after one that showed the first few devices back, that one old load "lasted", and outlived the word of all the others. Relief was then sized for the few, and all obeyed.

The controller's inputs were not logged in the real run. So this is the model's cause, which gives the same 120% from the same fleet.

**Fix:** a lack lasts only on the loads' own clock, so it takes newer loads to show that a device which has joined does not obey. No rule or constant is new.

| Trial in the steering model | Past the other limit |
|---|---|
| 50 to 85% of the devices deaf for 2.5 to 10 s | 0 of 15 runs |
| Both relays dead for 0.5 to 2.5 s, devices back in waves, loads up to 1 s late, and stalls of 0 to 2 s in every phase | 89 of 6,642, by up to 120% |
| The same with the fix | **0 of 6,642** |

**Not kept:** stopping relief at the other limit for all counted devices. A few devices that could hold a feeder then leave it at 109%. A bound by `may_obey` was not built, since that waits on the same clock.

**Wrong guesses:** that the region's excuse ended too early, and that the relays' running total of joins is lost with them. The restart matters only because it brings devices back in waves.

**Price:** while loads stall, devices that fall silent are missed later, by up to the 3 s for which a load counts. No steering test changed.

**Test:** `relief_stays_within_the_other_limit_if_loads_stall_while_devices_return_to_new_relays`.
