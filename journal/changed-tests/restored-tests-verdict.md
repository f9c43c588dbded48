# Verdict on the restored tests, and on those that changed with them

A model that wrote none of the changes compared the tests and checks at 1115e9b1 with their forms at 9c332cc1, but for [those of saved readings](saved-readings.md).
It also went through 31 earlier loosenings. It read them, and didn't run them.

**Of the 31, 17 are back, 6 are expected failures, 3 are rightly argued to be mistaken in part, and 5 still stand in part.** Three other tests demand less than they did, each with a reason that holds.

## The 31 loosenings

`steering/` is `crates/controller/tests/steering/`.

| | Test, check or promise | State | Notes |
|---|---|---|---|
| 1 | `steering/seeded.rs`: an overload ends in 2 s | Expected failure | The ordinary test still allows 2.4 s. The known one allows two late seeds of 1,000, and stops there, so nothing plays the other 9,000 |
| 2 | `steering/dispatch.rs`: 5 s, and 8.6 with a takeover | Back | Word for word |
| 3 | `empty_batteries_get_the_full_order_promptly` | Expected failure | Back for batteries that claim nothing. Those that claim too much are bounded by 2 s |
| 4 | `the_rest_give_the_relief_…`, and the chargers' 95% | Argued to be mistaken | The 95% is back. Agreed for devices that no server has ever heard: they look like ones that are off. See objection 1 |
| 5 | `steering/mishaps.rs`: from 30 and 20.5 s | Back | |
| 6 | `devices_that_start_or_arrive_…` | Back | It keeps the newer bounds too |
| 7 | The estimator's limits while members rest | Expected failure | The old limits, bounded by today's |
| 8 | A device that both relays turn away: 23 s | Back | Word for word |
| 9 | A thief's order ends with his key | Back | |
| 10 | `lost_readings_do_not_wait_…`: 20 windows | Back | |
| 11 | The exact census after 4 s | Expected failure | 22 seeds of 60 must meet it. The ordinary test still waits 31 s |
| 12 | A mute gateway: 500 joins a second | Back | |
| 13 | No move under congestion | Back | |
| 14 | `a_device_that_ignores_its_credit_…` | Argued to be mistaken | Its assertions are back, but only for a gateway that is short of time, and readings from 1 s old on. [Agreed](restored-overload.md): otherwise no neighbour loses |
| 15 | `Owed::of`: every command is owed | Back | |
| 16 | The outside check's `summaries` | Back | The same query |
| 17 | Replays of cases | **Stands in part** | No wrong or void run is replayed, nor a timeout after the start. See objection 2 |
| 18 | A known issue's timeout | Back | Stricter: it fails, and is not replayed |
| 19 | `dark-late-half`, `dark-waiters-back` | Back | They must be safe, and have real bounds. But `leaps` measures the first leap that is reported, not the largest |
| 20 | `SEALING_MS` | **Stands in part** | Windows are still due after 1,090 s, as P28 now says. `long` has grown by the same 450 s, so it checks as much as it did |
| 21 | `stale-outlasts-fault` | **Stands in part** | It allows 3 s, but from when all nodes are up and no feeder has one copy. The wait for that adds to it |
| 22 | `marks`, and the judge's `excused` | **Stands in part** | Much stricter. One aggregator's or coordinator's fault still excuses every window. A gateway's excuses feeders that it held long before, and in the judge also those that it holds only later |
| 23 | The eleven moments of a site's loss | Back | Stricter: they must pass |
| 24 | The control room's day | Back | |
| 25 | Its `connect` | Argued to be mistaken | One replacement of the client is left. Agreed: the first must have had data, so the station has started its link |
| 26 | `scattered_and_noisy` | Back | It also judges each device's last phase. Devices without any ack within 1 s are now left out |
| 27 | P57 | Back | Word for word, since 7cfdcdd7. But [the six drills](../bugs/relay-dies-after-restart.md) are cases only for their reversions, and that entry has no timing since the last fix |
| 28 | P60 | Back | Its case runs only by name. The cause is called likely, and three runs have held |
| 29 | A load of 0.7 | Expected failure | The promise is back. See objection 3 |
| 30 | The tolerance of 2 s in the manual | Expected failure | The promise is back, as in row 1. The figure for 10,000 seeds is gone from the manual |
| 31 | A revoked device in the manual | **Stands in part** | It says 43 s, not 23, because of long tickets. It still says 120 s beside a dead or uninformed relay, or with firmware of 0.5.0. That is listed as a limit, not as a bug |

## The other changes

These three demand less:

| Test | Was the old one wrong? | What is given up |
|---|---|---|
| [`dead-relay-hides-stopped-devices`](dead-relay.md) | Yes. Its control failed too | A lone feeder need no longer make up for its dead devices. The demand on the reserve is new |
| [The tests of turns](invitations-and-renewals.md) in `relay/fan_out.rs` | Yes. They demanded that renewals be left out | A device that has just greeted may get its second copy in spare time, like any other |
| [`gateways_and_relays_fetch_no_map_…`](first-setpoint.md) | Yes, for the first setpoint | That one, which they must now fetch |

These are as strict, or stricter:

| Test | Change | Was the old one wrong? |
|---|---|---|
| [Five of delivery and products](delivery.md) | As listed there. The slow meters' shares are indeed the same | Yes, for the ramp, the viewer and the slow meters' set-up |
| [The console's refusals](refused-orders.md) | The alarm's heading | Yes |
| [Three of invitations](invitations-and-renewals.md) | The last rank is invited. The range of long tickets is narrower | Yes |
| [`rehearsed-restore-keeps-gateway-key`](rehearsal-key.md) | It follows one named refusal | Its set-up was |
| [The outside check's `init`](outsider-limit.md) | Forced | No. That check doesn't judge `init` |
| `healed-site-halves-feeder` | Three relays, controllers and aggregators | Yes. It replaced no relay |
| The console's `known.test.js` | All five are in `wording.test.js`, and must pass | No |
| `known_small_feeders_flap`, and the two seeds of `rig/deterministic/tests/known.rs` | They must pass | No |
| `viewer-fields.txt` | Four fields are no longer shown exactly | Yes |
| Spans of hours, the highest stamp, the station's clamped setpoints, the judge's allowances | More rows or rounds | No |
| The steering model's census | It sums slow devices, by their true delay | No. See objection 4 |
| The census's run with any faults | Its body is a function. The seeds and random draws are the same | No |
| The test of the tunnel's fallback | The answer is an ack, since only an ack or a welcome now proves a way | No |
| Tests of rotations, loads, headroom, seats, tokens, handovers and the agent | A new name, argument or field | No |
| `rig/deterministic/tests/handovers.rs`, since 3783b093 | Two new tests, and a comment less. No old assertion has changed | No |

## Objections

1. **Devices that go offline in their first 3 s are not tested.** The argument covers only those that were never heard. Play some that go offline just after their first hello or reading.
2. **A replay can still hide a fault of the product.** "No verdict" includes a cluster that doesn't get healthy at its start, a drill that ends without a report, and any failed `need`, however late in the case. A second run that passes makes the whole run pass.
3. **`pause-at-70-percent` has no bound but safety.** A slow drain has size 1 however long it takes, and unacked readings have at most 1. Both are within the default of `WORST`. It also runs only by name.
4. **No device of the steering model understates its delay.** The restored bound of row 6 rests on believing it, and [the overload that this can cost](../restored-steering.md#cost) is not played there.
