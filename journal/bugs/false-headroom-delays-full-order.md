# false-headroom-delays-full-order

**Open. Found by** a reader of the tests' history.

**Shows:** all batteries of a feeder are empty, and claim 3 kW each. It is 2.5% over its limit, and gets the full order after 1.92 s. 0.4.0 took under 1.5 s. The manual promises 2 s, and the load is the same under any order.

**Cause:** each round adds only the relief that is lacking, by the devices' word. Until some have begun to act, they may also be waiting for longer than they state.

**Tried:** without that patience it took as long, since four rounds are still needed. And devices that wait without saying so were then driven from 80% of the limit to -18%.

**Test:** `known_false_headroom_delays_full_order`.
