# lost-registers-count-twice

**Open. Found by** a reader of the tests' history. The seeded test of the census once demanded the exact sum 4 s after its faults, and then allowed 31 s.

**Shows:** after both relays of a feeder have lost their registers, its devices count twice for half of a ticket's life. A feeder near its limit gives less meanwhile. None is overloaded. The sum is exact after 4 s in 22 runs of 60.

**Cause:** the lost register's tickets must stay named, or devices that have yet to greet would revert. So its last return is added to the new one.

**Why returns can't do better:** take two runs whose old returns are equal, and whose new ones are too. In the first, the same 12 devices are in both. In the second, 12 others have greeted, and the first 12 still push by their old tickets.
Even if the feeder has only 12, the new register may have older and smaller claims than the lost one. Sums show neither, so the count that is exact in the first run overloads the feeder in the second.

**What could:** returns that state the age of their oldest claim. That helps only once every enrolled device has greeted, which takes 20 s of the 30, and never happens if one is off. It was not built.
The test passed at first only because a lost register's tickets were dropped, which reverted devices.

**A second look,** on paper, found a price for each way out:

| Way | Price |
|---|---|
| Ages of claims | A late hello or return passes for a new one, so the invariant would rest on delays |
| Naming the lost tickets no longer, once all devices have new ones | A device whose one welcome was lost reverts |
| At most the enrolled devices times the largest claim | None, but it helps only fleets of equal devices that all run |

**Tried:** dropping the lost return once the new one has as many seats. All 60 runs were then exact, but only because every device of that test runs and greets. It is the first run above taken for the second,
and `a_standby_keeps_a_silent_relays_return_only_for_tickets_that_a_command_has_named` failed.

**Test:** `known_lost_registers_count_twice`. The 31 s stay demanded beside it.
