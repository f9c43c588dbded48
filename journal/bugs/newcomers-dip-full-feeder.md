# newcomers-dip-full-feeder

**Open.** It is the price of [newcomers-overload-beside-lost-link](newcomers-overload-beside-lost-link.md). A reader of the tests' history found that their bound of 90% had been given up for it.

**Shows:** when two thirds of a full feeder's devices join, its response dips to 11% for 0.75 s. If the earlier devices are unheard, it dips to 4% for 2.9 s. It should last a second at most.

**Cause:** a feeder has one order. An unheard device may have missed the lower one, and then keeps its old push for the 2 s of a hold. Nothing that it sends within that time tells.

No remedy was built. These were worked out on paper:

| Way | Why not |
|---|---|
| Name the newcomers' tickets a few at a time | A command names a roll up to a number, and devices that start together are in one return. Holding that back also holds back the region's renewals |
| Shorten the hold before they are named | A hold is the whole region's, so one lost command would revert sound devices |
| Have the relays give a full feeder's newcomers their tickets in turns | It would work, in steps of 7% and 2.4 s. Two thirds would then take about 40 s to join, and one large device would never fit. It is the next to try |

**Test:** `known_newcomers_dip_full_feeder` demands the old bound.
