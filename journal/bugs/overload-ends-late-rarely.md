# overload-ends-late-rarely

**Open in part. Found by** the seeded model of both loops.

**Showed:** an overload is to end 2 s after the loads show it. In 42 of 10,000 regions it didn't, by up to 0.8 s. [loops-miss-rarely](loops-miss-rarely.md) has the history.

**Cause:** in nearly all, the demand was still rising. Relief was sized for the last load, so it trailed by the rate times a round. Earlier readings blamed the push, and the rarity misled:
the seeds' rises last at most 4 s. One of 8 s kept plain batteries overloaded for 3.7 s, with no fault at all.

**Fix:** `steering/rise.rs` follows the demand's rate. Once an overload has lasted for a second, relief is sized for the demand a round ahead.
All 10,000 seeds pass with the 2 s, and the tests no longer give any grace.

| Trial | Late, of the 42 | Other tests |
|---|---|---|
| The rate from the first overloaded load on | 0 | A feeder whose demand stops within its limit is curtailed. Slow devices ring |
| The higher of that and the old relief in advance, not their sum | 2 to 5 | The same |
| Only once the overload has lasted | 0 | Devices that wait are taken down to 35% of the limit |
| **And only by the share of devices that don't wait** | 0 | None fails |

The constants came from a grid of 288 on those 42 seeds, of which over 40 passed. Seeds 10,000 to 19,999 had no part in it. Three of them were late with a neighbouring choice, by up to 0.15 s.

**Cost:** when a steep rise ends, its feeder dips to about 70% of the limit for a moment.

**Left:** devices that wait get no such relief, so they trail a rise of 8 s for 5.8 s. With it they overshoot by the rate times their wait, which `devices_that_wait_get_only_the_relief_that_the_demand_calls_for` forbids.
With seed 13941, three quarters of the readings are lost just as the limit is passed, and it is 0.15 s late.

**Tried:** giving them that relief, for their wait too, once an overload has lasted for 2 s, and keeping it while the demand rises. The rises lasted from 2 to 18 s.

| Devices wait | Longest overload, s | Lowest load after a rise of 2 s |
|---|---|---|
| 0.3 s | 6.4, then 2.6 | 87%, then 77% |
| 1 s | 8.8, then 3.3 | 87%, then 37% |
| 2 s | 13.3, then 5.0 | 85%, then 35% |

The overloads came back in turns, so their total fell by only a quarter. Nothing shows when a rise will end, and an order must be given a wait before that.

**Mark:** While it lasts, the feeder is [marked as overloaded](../feeders-at-risk.md). The test demands that.

**Tests:** `an_overload_ends_although_the_demand_goes_on_rising`, and ten seeds in `so_it_is_while_its_demand_outruns_each_round_of_relief`. Those runs were seen to fail without the fix. `known_overload_ends_late_rarely` has the devices that wait.
