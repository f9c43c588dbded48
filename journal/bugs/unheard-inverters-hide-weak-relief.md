# unheard-inverters-hide-weak-relief

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** chargers gave 70% of their claim, beside inverters that reached no gateway and had no headroom up. The feeder stayed at 126 to 128% under an order of 28%.

**Cause:** unheard devices are taken to act like the heard ones, in proportion to their headroom. That added up and down, so the inverters were credited with the relief that was lacking.

**Fix:** the proportion has a direction, as in [up-and-down.md](../up-and-down.md). The feeder is at 97%. It cost nothing.

**Tests:** the case, and `unheard_inverters_are_credited_with_no_relief_of_a_feeder_that_draws`.
