# Verdict on the last large changes

A model that wrote none of the changes read every test, case, judge, checker, model and promise that was changed or deleted from ef7695e7 to e0d00e1d. It didn't run them.

**No drill's scenario has changed, and no bound of a fault test that passed at ef7695e7 has been widened.** Of twelve objections, seven were met then, and [the other five](#objections) have been [since](last-fixes-verdict.md).

## Looser

| Test | What it gives up | Was the old one wrong? |
|---|---|---|
| `known_revoked_device_stops_late` | [Its successor](prompts-and-tickets.md) allows 4 s for 23, but its prompt always arrives | No. Objection 1 |
| `steering/seeded.rs` | CI no longer searches seeds 1,000 to 9,999. The four that missed a dispatch and ten late ones gate | No, but it stopped at its first failure. Objection 2 |
| `audit/roll` | It leaves the way back out whenever the format changes. That took `--one-way` | No. Objection 3 |
| `after_a_turn_whose_ticket_stays_uncounted…` | It bounds the greetings, which it counted exactly | Yes. One greeting was the bug |
| The six drills of `relay-dies-after-restart` | They run last, with two cores each | Yes. They starved their simulator, whose lag then excused reversions. Now nothing does |
| The test of slow answers in `sunspec/metering.rs` | An inverter recovers at 380 ms a request, and didn't at 280 | It suited seven requests a round, where there are now five. 450 ms is still too slow |
| The case `storm` | Its known issue explains 20 s on one copy | Yes. It had no bound of its own, so the known 17.6 s counted as worse. It still demands 11 s |

These are new since ef7695e7, and were eased or dropped after they were written:

| Test | Change | Verdict |
|---|---|---|
| `each-order-writes-the-card` | Three writes for two | [Agreed](carried-readings.md). The bug has eight |
| `quick-minority-moves-median` | `median_partial` excuses a wrong median | Agreed, as `partial` did in 0.5.0. Objection 4 |
| `it_takes_no_homes_past_what_their_line_carries` | Gone, and `known_wrong_unit_curtails_feeder` allows 84 kW for 80 | Agreed. That fix was undone, and the README lists the overload |
| `absent-pair-blocks-pages` | Two gateways, and its 15 s begin once their loss is noticed | Agreed. It is about a feeder that no other pair can take |
| `dead-meter-is-carried`, `carried-frequency-hides-event`, `carried-feeder-disagrees` | Deleted for two Rust tests | Objection 5 |

## As strict, or stricter

| Test | Verdict |
|---|---|
| [Four expected failures of steering](known-steering.md), `known_stale_outlasts_a_return`, the console's token for one region | Stricter. Their demands gate, and the grace of 0.4 s is gone. Three names went on to harder workloads, so their bounds are not comparable |
| [Two tests of closing](closing-and-sealing.md) | As strict. Both asserted that a loss keeps its whole period open, which was the bug |
| [Three that counted a slow meter's readings](carried-readings.md), and the median in `store/tests/block.rs` | As strict for new measurements, and exact for carried ones |
| `slow-meter-counts-a-fifth`, `returned-readings-stay-marked`, [one bad byte](one-bad-byte.md) | Stricter |
| `known_worst_day_collapses`, `worst-day-eighth`, `pause-at-70-percent` | Stricter. The first has lower bounds, the second must ack every reading, and the third's drain is bounded, by 68 s |
| The judge's `excused` | Stricter. One coordinator's fault excuses `stale` only if it is of its clock |
| The simulation's totals and costs | Stricter. An answer must have what was acked before it, and summing takes time. Its log also refuses the removals that a coordinator would |
| The steering model, and the benches of devices, census, intake, feeds and coordinators | As strict. They pass on the new messages, and new settings default to the former behaviour |
| The stand-in for systemd | Closer to it: a reload now sends SIGHUP |
| Cases whose steps moved into helpers, `large-enrolment-ends-control` among them | The same sizes, waits and limits |
| The wire's vectors and fuzzer, `frozen.txt`, `viewer-fields.txt`, `device-has-no-check.patch` | They follow the code. The slow reading, which nothing sent, has gone |

## Four files against 3783b093

| File | Verdict |
|---|---|
| `audit/checker/simulated.py` | Stricter. It judges the old set of phases by the old bounds, and two more |
| `rig/deterministic/tests/twins.rs` | Stricter. The five seeds pass without the allowance for misdating. With it, a fixed plan must give each a conflict, where one of five was enough |
| `rig/deterministic/src/world/past.rs` | Looser in one corner, in which the old form was wrong: each pair seals by itself, so a period that was cut in the last second may be sealed in part. The count is still exact. The new fault of a late mount gets the 1.2 s of other changed disks |
| `rig/simulator/src/home/visit.rs` | The record can end an order a sample sooner. [The old one was wrong](hold-and-disk-faults.md): the appliance had already fallen back. No link, meter or limit has changed |

## Bugs that became limits or weaker promises

| In the manual, at least for a while | Verdict |
|---|---|
| A reading without an ack may have been saved | Agreed. [The proof](../bugs/aged-out-reading-counts.md) holds |
| A rollback needs a witness | Agreed. It was a limit before, and has [a proof](../bugs/rollback-unnoticed.md) |
| P117: a reading may be carried | Weaker in its words, as the price of a fix. Each such reading is marked |
| A restarted agent may end an owner's setpoint of its own form | Agreed. 0.5.0 ended every one. The ten minutes after a setpoint are a choice, to spare the memory card |
| A retry's `power_w` and `clamped` may differ | Objection 6 |
| Over 16,384 undone moves can count twice | Objection 7 |
| The way back to 0.5.0 loses readings | Objection 8 |
| Without the gateways' disks, only the first enrolment after a restore needs `--force` | Objection 9 |
| Controllers that all lose their disks can take a quorum under 16 | Objection 10 |
| In an overload, a hung gateway is noticed after 15 s, not 3 | Agreed. It is [the recorded cost](../bugs/starved-gateway-taken-for-dead.md) of a fix |

[stand-in-shows-short-window](../bugs/stand-in-shows-short-window.md) left the README as an error of the check, which is unchanged.

## Objections

| | Objection | State |
|---|---|---|
| 1 | A revoked device that gets no prompt had no test, and was not listed | Met. The old test is back as `known_unprompted_device_stops_late`, and the bug is open |
| 2 | Seed 13941 ends its overload late, and was in no test | Met. It and three more are an open bug, in `known_later_seeds_miss_tolerances` |
| 3 | An unintended change of format passes `audit/roll` in silence | Met. It fails unless the changelog names that format |
| 4 | P32 lacked the exception of `median_partial` | Met. It now speaks only of meters with a new reading, which were the only ones in a window of 0.5.0 |
| 5 | Three cases of carried readings were deleted | Met. They are back. No drill has a carried reading yet |
| 6 | The promise that a retry gets the first answer was weakened | Met. It is back, and the bug is open, with a case |
| 7 | The bound of 16,384 moves has no proof | Met. It is an open bug, with a case |
| 8 | Only the manual had changed for the way back to 0.5.0 | Met. It is an open bug, without a test |
| 9 | After a restore without the gateways' disks, later enrolments can give readings to a wrong device unforced | Met. It is [fixed](../bugs/forced-enrolment-unguards-the-next.md), with a case |
| 10 | The rest of [new-controller-lowers-quorum](../bugs/new-controller-lowers-quorum.md) is listed as a limit, not as a bug | Met. Part is fixed, and [the rest](../bugs/lost-count-lowers-quorum.md) is an open bug, with a case |
| 11 | The README no longer says that a heatwave leaves readings unacked, but its case still takes those for the known issue | Met. The README says it again |
| 12 | `known_later_seeds_miss_tolerances` has no bound, so those seeds can get worse unseen | Met. It allows 2.2 s and 6% |
