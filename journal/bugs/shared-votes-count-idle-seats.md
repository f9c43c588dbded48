# shared-votes-count-idle-seats

**Found by** a tester of the fix of [shared-votes-undo-odd-seats](shared-votes-undo-odd-seats.md).

**Showed:** of 42 feeders with one device each, only the first 21 ran. All voted through one relay, and its death ended control. So it did on one feeder of 60 seats, whose 21 running devices were split 15 to 6.

**Causes:** coordinators don't know which seats run, and swapped the relays of the first half of the feeders. And controllers took a dead relay for the loss of half of the voters, so they still wanted 8.

**Fix:** coordinators swap feeders in a scrambled order. Controllers remember how many members voted through each relay, and lower the quorum by the dead one's true share, to no less than a quarter.

**Tests:** `nor_has_one_relay_nearly_all_votes_if_only_a_run_or_a_stride_of_those_devices_runs` and `a_region_keeps_its_estimate_when_the_relay_dies_that_most_of_its_running_meters_use`.
On a real cluster no device reverted in those two layouts, nor with every second feeder running, nor with one of two seats running on each.

**Cost:** while the relay that most of them use is dead, 4 meters may speak for a region, where it took 8.

**Left:** a region still has no estimate if fewer than that vote through the other relay. With 16 running devices that are split by chance, that is so for 1 relay in 100, and with 25 for under 1 in 10,000.
A controller that starts after the death, or whose relay reports and hears no device, goes by a half. Only firmware that votes through both relays would end this.
