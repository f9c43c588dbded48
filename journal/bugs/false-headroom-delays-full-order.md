# false-headroom-delays-full-order

**Open in part. Found by** a reader of the tests' history.

**Showed:** all batteries of a pushed feeder are empty, and claim 3 kW each. It is 2.5% over its limit, and got the full order after 1.92 s. 0.4.0 took under 1.5 s. The load is the same under any order.

**Cause:** each round added only the relief that was lacking, by the devices' word.

**Fix:** while none of the relief that is due has come, a round adds twice as much. That takes under 1.5 s. Doing so for any shortfall made devices that wait overshoot.

**Left:** without the push it takes 3.6 s. Until some have begun to act, they may be waiting for longer than they state, and get 2.5 s. Without that patience, such devices were driven from 80% of the limit to -18%.

**Tried:** no patience for the first 17% of the limit. The full order then came within 2 s, but devices that hide their wait were driven down to 25% of the limit, where `those_that_do_not_say_that_they_wait_overshoot_once` allows 30%.
It would also help only where the false headroom is about that small.

**Mark:** Meanwhile the feeder is [marked as overloaded](../feeders-at-risk.md). The test demands that.

**Tests:** `empty_batteries_get_the_full_order_promptly`, whose new run was seen to fail without the fix, and `known_false_headroom_delays_full_order`.
