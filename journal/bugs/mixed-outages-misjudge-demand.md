# mixed-outages-misjudge-demand

**Fixed. Found by** a seeded model of [three](unseen-load-erased-by-another.md) [other](unacked-devices-hide-offline-load.md) [bugs](ticketless-devices-hide-rising-demand.md).

**Shows:** a feeder has four unlike sites, each with up to 40% of its limit. Each loses its link, its gateway or its relays at its own time. The feeder can then stay overloaded, or be held too low, until they are back.

**Cause:** a load and the census are sums. The controller pairs their devices by number, so a small site can be taken for a large one.

**First fix:** hellos gave a floor for what a load lacks, within the census' total. That was `Turnout::overlooked_w`.

| Feeders that for over 4 s are | Over 103% | Under 85% | Neither, within 3 s |
|---|---|---|---|
| Of the 2,000 that the fix was made on | 556, now 127 | 240, now 284 | 1,215, now 1,572 |
| Of 200 fresh ones | 54, now 12 | 27, now 30 | |

**Cost:** in doubt it counts a device twice, so some feeders that were overloaded are now held too low. So are 9 of the 1,215 that had been right. None is overloaded for longer.
While a feeder has devices without tickets and others without acks, a fall of the demand may count only with the next hellos.

| Tried and dropped | Why |
|---|---|
| Taking the ticketless devices out of the silent ones, before hellos replace those | One that the gateway hears passes for a silent one. 38 of the 1,215 were held too low, and 9 of all were overloaded for longer |
| The floor whenever any device lacks acks | Old hellos of the others moved a relief by up to 61% of the limit, in `and_so_does_a_relief_even_if_the_slow_ones_feed_in` |

**What ended it:** the gateway [joins both sources by seat](../join-by-seat.md), and [the controller's guesses are gone](../joined-steering.md), that fix among them. Controllers still get only sums.
Of the 200 fresh feeders, none stays overloaded. At most 9 are held too low, and all of those are marked. Nearly all have an offline site that fed in, and may have tripped.

**Test:** `no_mix_of_outages_keeps_a_feeder_overloaded_or_holds_it_low_unmarked`. Before, 7 of its feeders stayed overloaded.
