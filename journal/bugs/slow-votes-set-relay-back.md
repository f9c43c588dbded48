# slow-votes-set-relay-back

**Fixed, by undoing half of a fix. Found by** a tester of the fix of [misled-relay-misdates-readings](misled-relay-misdates-readings.md). No release has it.

**Showed:** relays that restarted behind an evenly slow link set the devices' clocks back, and the readings had no mark. The median error of those clocks was:

| Delay each way | With the bug | Without a restart | 0.6.0 |
|---|---|---|---|
| 150 ms | -253 and -254 ms | -112 ms | -112 ms |
| 80 ms | -114 ms | -42 ms | -43 ms |

**Cause:** a starting relay took votes that were over 100 ms late for proof that its own time was ahead. A device adds at most 40 ms to a welcome, so its votes look late by twice the delay less 40 ms. From a delay of 70 ms on, the relay left its right time for its earliest bound.

| Option | Verdict |
|---|---|
| Go back only if the votes are not before the earliest bound | If the devices' clocks are right, an evenly slow link puts their votes just on that bound, as a lopsided one does |
| Allow for the round trips that hellos state | Not tried. A hello states at most 255 ms, and enough of them would have to come in the relay's first 0.4 s |
| **Let votes set a relay forward only** | Chosen. A late vote proves only that its time has passed. At 150 ms the error is -114 ms before and after the restarts |

**Cost:** a relay that starts ahead [misdates readings](misled-relay-misdates-readings.md) again, as in 0.6.0.

**Tests:** the case, and `devices_correct_a_first_time_that_is_behind_and_late_votes_leave_a_good_one`.
