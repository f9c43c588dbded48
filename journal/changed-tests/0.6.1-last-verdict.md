# A second reader's verdict on the last tests that changed for 0.6.1

A model that wrote none of these changes read `git diff b21fd273 33c32d6f`, which follows [the first verdict](0.6.1-verdict.md).
It also read all changes since 0.6.0 to the existing files of `audit/outsider`, `audit/checker`, `rig/judge` and `rig/record`, and to the harness's `deployment.py`.

## Kinder, and made strict

| Test | What it would have missed | Now |
|---|---|---|
| The judge's `wrong_coverage`, and the checker's `marked_partial` | A false `partial` in an early revision whose readings were later deleted, with meters of 200 ms. The new cap of `8 * devices - readings` changes nothing there | That allowance holds only in a drill with a fault `rate`, since no other has fast meters. `an_early_revision_of_deleted_readings_is_not_partial_without_cause` shows it |
| OCPP, `one_that_ignores_its_limit…` | A ban that comes up to 10 s late. Release 0.6.0 pinned it to the millisecond | `a_car_has_exactly_twenty_seconds_to_come_within_its_limit` does again, and pins the 1.5 A too |
| OCPP, `a_car_is_not_held_down_once_its_schedule_has_risen` | It was turned round when its fix was undone, so a bug had no test and no line in the README | Its demand is back as [`known_risen_schedule_keeps_car_down`](../bugs/risen-schedule-keeps-car-down.md). The opposite test stays, for the relief that it guards |

## Kinder, and left so

| Test | Change | Why it stays |
|---|---|---|
| The agent's `solar_power_is_not_capped_as_it_starts…` | Under a cloud it demands a claim of 4,000 W, where it demanded the true 1,000 | It follows an undone fix, and is new since 0.6.0. The README has [the bug](../bugs/cloud-ends-dispatch.md), with a case |
| `a_meter_whose_first_reading_is_missing…` | Beside 21 sound meters, the short feeder's 45 Hz is the region's median. Beside 3 it was not | It is new since 0.6.0, whose final medians [must not move](../bugs/upgrade-moves-lossy-medians.md). Both demands are exact, and the feeder still counts as 2 devices in the median, which sets `median_partial` |
| The runtime's `Cluster::start` | It tries a port that is in use again, until the tests' deadline | A node that never frees its port still fails. One that frees it late doesn't, and no test was about that |
| `chargers-take-a-dispatch`, `late-gateways-push-past-limit` | CI allows 32 s and 20 s | Their timed twins have the 11 s and 5 s of 0.6.0, and only `audit/run` plays those |
| `roll-restarts-both-controllers` | It polls for a running controller | The broken release never starts one, so waiting can't help the bug |

## As strict, or stricter

| Test | Note |
|---|---|
| `charger.py` | `least_a` takes every period of every profile, trials too. `profile_s` is left out by default |
| `held_orders.py` | Orders are recorded until the push has come, which is longer than before. A missing push is a verdict, where it was a timeout |
| The outsider's `coverage` | Exact for whole revisions. With a conflict or an early revision, it is exact for meters of 200 ms, as in 0.6.0. Minutes are new, and are checked only for a missing `partial` |
| The simulation's `on_shown` | Both bounds are sums of `revision` true readings, so they meet for a whole revision and for equal intervals |
| The stories | Each excuse needs its cause in the story, and no longer only the product's own mark. A loss must end by the next reading. The time counts as sure if any view says so, which excuses less |
| The spool's seeded test, `moved_from`, and OCPP's dates, ages and neutral | As the first verdict asked |
| `a_claim_follows_a_power…` | One more assertion |
| The follower's `region/tests.rs`, and the fuzz target `records` | A new argument, whose value is the former behaviour |
| `viewer-fields.txt` | `overstays` has times and feeders, and no power |
| `prequalifying.py` | Ctrl-C reaches the child, as the case always meant |
| Four cases that became timed | They are new since 0.6.0, and their demands are the same |
| The outsider's `machine.c` and `cluster.py` | Two new ailments, in the same order in both. The old ones fail the same calls |
| Its `hands.py`, `observer.py`, `judge.py`, `plans.py`, `reader.py` and `schema.sql` | They only add records, plans and checks. A page that is refused ends the read as before, and is now noted. Each round of polling has one or two more requests, so rounds are a little rarer |
| The judge's `union.rs`, the record's `uncovered`, and the checker's `rows.py` and `tally.py` | They count the eighths from the stored readings, and not from the product's totals. An old record has 0, which is the old rule |
| `deployment.py` | `start_fleet` has two new arguments, with the old defaults |

## Bounds on known issues

These cases had a size of 1 whatever they found, so none could fail as `WORSE`. Each now has a size, and a bound a little above its journal entry's worst figure.

| Case | Size | Seen | Bound |
|---|---|---|---|
| `marks-wait-for-refill` | Seconds from the death to the last mark | 4.4, and a backlog of 10.4 | 11 |
| `live-streams-take-gigabytes` | MiB of growth | 2,992 | 3,100 |
| `late-returns-cut-reserve` | The share that is lacking | 0.36 | 0.45 |
| `seldom-meters-swing-feeder` | The peak over the limit | 1.47 | 1.5 |
| `drain-reverts-slow-region` | Batteries, of 24 | 7 | 10 |
| `restarting-relays-revert-devices` | Reversions | 271 | 400 |
| `slow-hellos-expire-later-commands` | Late steps, of 47 | 19 | 24 |
| `drift-expires-commands` | Late steps, of 48 | 9 | 14 |
