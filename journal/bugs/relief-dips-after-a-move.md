# relief-dips-after-a-move

**Found by** the outside check, which drained a limited feeder's owner ten times.

**Showed:** half a second after three of the moves, the order of 63 devices fell from 214 to as little as 183. The feeder drew up to 103% of its limit, and was over it for 0.4 to 1 s.

**Cause:** a controller takes a new owner's load once that knows 90% of the counted devices (`Turnout::is_known`). The rest are neither heard nor silent there, so they add no demand, and yet count as obeying.
At worst, relief thus lacks a tenth of the feeder's demand. It lasts until they are heard, or say in a hello that they lack acks. The check's devices pause now and then, for up to 3 s.

**Fix:** those that run, and that no load has had, count at the census's mean baseline, as far as the claims have demand that the load lacks. The drains were not played again on real processes.

**Test:** `relief_holds_while_a_new_gateway_has_yet_to_hear_a_few`, where five of 100 devices are lacking and the order fell from 214 to 181.

It is not wholly gone. At ca552d25, `handovers` with seed 10223 was over the limit in one window on a crowded machine, and in four on reserved cores, by up to 7%. The cause was not traced.

The case `relief-dips-after-a-move` plays that plan, which broke the limit on 0.5.0 too, at first by 2%. Two smaller cases, with 63 plain batteries, a steady demand and ten drains each, never showed it.

A later record showed the order falling from 214 to 164 as half of the devices lost their links, and returning with them. The likely cause: their missing votes made the last few that the new gateway had yet to hear look stopped, and those added no demand.
They now count where they add to the load, like any device that may be offline. `devices_that_go_offline_before_a_new_gateway_has_heard_them_keep_their_demand` tests that. The limit has held in two runs since, both on a crowded machine.

A new owner now also [inherits each report](offline-in-failover-overloads-feeder.md). With that, the case held the limit on reserved cores too.
