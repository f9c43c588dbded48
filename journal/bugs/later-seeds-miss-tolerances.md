# later-seeds-miss-tolerances

**Open. Found by** seeds from 10,000 on, after the fixes of [overload-ends-late-rarely](overload-ends-late-rarely.md) and [loops-miss-rarely](loops-miss-rarely.md).

| Seed | Shows | Cause |
|---|---|---|
| 11898, 13674 | An overload ends up to 0.01 s late | The demand rises against a push, and its rate is believed too slowly |
| 13941 | It ends 0.15 s late | Three quarters of the readings are lost just as the limit is passed, so it waits for hellos |
| 11957 | A dispatch is off by 5.8% | All but a thirtieth of one modelled device of a feeder go unheard. That sliver stands for its whole feeder in the gain |

There may be more. Those seeds were played only for their first 13 s of an overload, with slightly other constants, and for a dispatch only where over 97.5% go unheard.

| Tried | Outcome |
|---|---|
| Believing a rate half as quickly again | 11898 and 13674 pass, and the other two don't. It was not kept: at 3 misses in 10,000, it takes tens of thousands of fresh seeds to tell a gain from a fit |
| Relief in advance after 0.8 s, not 1 | Only 11898 passes, and a feeder within its limit gets relief |
| Taking a feeder as unmeasured if under a thousandth of it is heard | 11957 misses by 14.5%, since no gain is measured any more, and 8813 fails too |

Seeds 30,000 to 31,999 all pass.

**Test:** `known_later_seeds_miss_tolerances`.
