# A second reader's verdict on the quicker rig

A model that wrote none of these changes read all that changed from 33c32d6f to "Give the simulator two more cores of 32 in drills without faults" in `rig/`, `planted/`, `audit/`, `.ci/` and `drills/`, and in any existing test.
It also read the device's changes, since the simulator runs that code. The verdicts come from the code. Only the planted bugs and one changed test were played.

No link has less delay, loss, duplication or reordering, and no meter is better. No allowance of the judge has grown for a scenario that could be written before. `planted/` is unchanged.

## Kinder, and made strict

| Test | What it would have missed | Now |
|---|---|---|
| The gateway's `intake/tests/old.rs`, `a_flood_of_replays_is_shed_unopened…` | Its rested gateway got six trains of replays, where it had got one. So the former case was no longer played | It plays both |

## Kinder, and left so

| Where | Change | Why it stays |
|---|---|---|
| The simulator's `network/repeats.rs`, `bundling.rs`, `inlet.rs`, `up.rs` and `replays.rs` | Single retries and duplicates are now marked as repeats, and so is a flood behind a concentrator with a fault. A busy gateway's kernel may drop those unread | It is the real concentrator's own rule, which has not changed. It also cuts the other way: retries lose their priority, and a flood's first copy of a lost reading is no longer marked. `clears_marks` plays the harsh case. **Figures of floods and backlogs from before and after are not like for like** |
| `network/down.rs`, `spreading.rs` | With `duplicate` or `reorder`, a first copy that isn't held waits for its stamp. One that only renews a command then counts in no lag | Tidy links have always counted so. A late stamp still makes the loop late. Second and held copies meet the device's fence on the real clock |
| The runtime's `neighbours.rs`, `a_busy_link_costs_no_command` | A fan-out may fall short after a wait of 100 ms, any number of times until the tests' deadline. So a send that oversleeps only now and then would pass | [The old test was wrong](busy-link.md): its margin was 3 ms of real time. A send that gives up early still fails, and so does a command that counts as sent and isn't carried |
| The outsider's `checks/strict.py`, `asked` | It reckons with all enrolled devices. Its tolerance is 400 W for each, so in `handovers` that is a third wider | [The old count was wrong](../bugs/outsider-misjudges-megawatts.md), and the tolerance is the same share of the power |

## The simulator

| Files | Change | Verdict |
|---|---|---|
| `network/line.rs` | One draw decides whether a frame is lost, doubled or held | The same odds. A frame is doubled with the share `duplicate`, and held with `reorder` whether or not it is doubled. Each copy is lost by its own draw. Untidy links keep their extra tick |
| `network/spreading.rs`, `down.rs`, `stamps.rs`, `mod.rs`, `shard/faults.rs` | A fan-out's copies are drawn in columns | The same turns, loss and queueing. A delay has 16 random bits, which takes about 0.1 µs off its mean. Lines with a fault, unheard ones and voters go one by one, and each write to those fields updates the column |
| `network/ports.rs` | `clears_marks` | Harsher, and off by default |
| `network/commands.rs`, `shard/work.rs`, `home/visit.rs` | Commands stay parsed | The same. Each distinct command's signature is still checked |
| `home/series.rs`, `obeying.rs`, and the device's `series.rs`, `orders/series.rs`, `clocks.rs` and `orders.rs` | A device takes its waiting commands in one call | Each command still meets the fence, the dating and the limit on its age, and teaches its clocks. Switch, ticket and class are checked once, for commands that share them. Any doubt goes to `Orders::apply`. See the gaps below |
| `home/waking.rs`, `round.rs`, `sampling.rs` | Fast devices that stop being quiet take their overdue samples at once | Stricter: a late direct reading now counts in the lag, as does any frame that isn't bundled for a gateway |
| `grid.rs` | A drifting frequency is read without a call | The same mean, bias and noise |
| `status.rs` | An edge keeps no last answer | The same |
| `home/reporting.rs`, `misbehave.rs`, `clock.rs`, `mod.rs`, `network/offered.rs`, `shard/setup.rs` and `mod.rs` | Prefetches, inlining and signatures | No change in behaviour. A flood's frames and times are the same |
| The device's `holding.rs`, `retries.rs`, `greetings.rs`, `acks.rs` and `plain.rs` | A long backlog is not walked in every window | The same allowance and order of retries. Debug builds hold each kept value against a walk |
| `shard/stage.rs`, and the tests in `line.rs` and `stamps.rs` | New calls, and a socket with two parts | The same seeds, periods and demands. A failed send now fails the test |

## The record

| Files in `rig/record` | Change | Verdict |
|---|---|---|
| `recorder/commands.rs`, `applying.rs`, `steps.rs`, `samples.rs`, `mod.rs` | Commands are counted by row, and `streak.rs` is gone | The same rows. Each command is held against the device's highest fence, and traced devices and those that owe an answer go one by one. The summary's count is still made apart from the rows' |
| A command's `received_us` | It is the earliest copy, also if that one was not applied | As the record's README defines it. An earlier time makes a hold longer for the judge |
| The order of `applied` and `acts` | A lapse no longer wipes out the next response | [Stricter](../bugs/record-forgets-response-after-lapse.md) |
| `recorder/wrong_way.rs` | A time in which an order was right is passed in one step | The same stretches. A series is passed only if both of its extremes were right throughout |
| `streaks_change_nothing_in_the_record` | Deleted with the streaks | `commands_that_are_told_together_give_the_same_record` holds the new quick way against the plain one. `commands_that_are_told_late…` has moved, with its seed and cases |
| `past.rs`, `load.rs`, `run.rs` | Tables for `unsealed` | They only add |

## The judge, the checker and the drill

| Files | Change | Verdict |
|---|---|---|
| The judge's `aggregates.rs`, the checker's `truthful.py` | An allowance needs a fault `rate` | Stricter |
| The judge's `unsealed.rs`, `read_back/unsealed.rs`, `read_back/mod.rs`, `claims.rs` and `complete.rs` | `unsealed` readings count as acked | Each span needs two whole copies in two sites, and is due as early as the drill's own readings. No block escapes: one before the start is held against what was written, and any other against the devices |
| The judge's `storage.rs` | `copied_bytes` has the refilled spans | It is only a figure |
| The judge's tests `stage.rs`, `past.rs` and `violations.rs` | New calls, and new tests | The same demands |
| `rig/drill`: `play/past/`, `read_back.rs`, `claims.rs`, `watch.rs`, `servers.rs`, `run/`, `hosts/` and `rig/mod.rs` | It writes the logs, and waits longer | Only with `unsealed`. Without it, every wait and query is as before |
| `rig/drill`: `rig/machine.rs` and its tests, `play/mod.rs` | Without faults the simulator has ten sixteenths of crowded cores, for nine | Harder for the servers, which have 12 of 32 for 14. The limit on the simulator's lag is the same, and the existing tests keep the former share. Such drills' figures from before and after have different cores |
| `rig/scenario`, and its test `language.rs` | `unsealed` and `clears_marks` | Both are off by default |
| `drills/` | Four new scenarios and a script | No existing one changed |
| `rig/deterministic`: `gateway/costs.rs`, `story/operator.rs`, `tests/stories.rs` | An old reading costs 143 for 85, a new field, and one more kept seed | Harder |
| `.ci/run`, `.ci/failures` | A stage's output is saved, and the Rust tests get their own network | The same stages and commands. A stage's failure passes through the new pipe, since `pipefail` is on |

## Other tests and cases

| Files | Verdict |
|---|---|
| The gateway's `intake/tests/old.rs`, apart from the above | Stricter. All 200 replays must first be saved, and a busy gateway must keep an old new reading early in a commit |
| Its `intake/tests.rs`, `tests/trains.rs` and `seats/strays.rs` | New arguments, a moved helper and new tests |
| The controller's `tests/model/mod.rs` | Its commands now lead a drift as the product's do, so the tests with liars cover the lead. The meters, links, seeds and bounds are the same |
| Its `pace.rs`, `products/tests.rs`, `tests/estimator.rs` and `tests/known.rs` | New fields with the former behaviour, and new tests |
| The coordinator's `cluster/harness.rs`, and `machine/pairs.rs`, `precedence.rs`, `recovery.rs`, `restores.rs` and `world.rs` | A new field and new tests. A backup has its true last index, and no demand changed |
| The API's `power.rs` | [The same bound](reserve-under-a-limit.md), from the first whole window after the limiting command |
| `viewer-fields.txt`, `audit/schema/frozen.txt` | A roster's version, which tells no power, and a trailing field of a request |
| The device's `rules/bench.rs`, `main.rs` and `plain.rs` | New settings with the old defaults. Signatures are checked unless a test says otherwise |
| OCPP's `session/tests.rs` and `limiter.rs`, the store's `tests/block.rs` | The same demands, and new tests |
| The tests in `steering/counted.rs`, `core/census.rs`, `member/clock.rs`, `feeder/entry.rs`, `intake/repeats.rs`, `intake/summaries.rs` and `live/sum.rs` | They only add |
| `forced_move.py`, `recovery_skips_last_holder.py`, `resumed_stream_names_long_absence.py` | Stricter or the same, each with a new twin |
| `case.py`, `known.py`, `large_drills.py`, `loose_clock_bounds.py`, `restarting_relays_revert_devices.py`, `live_streams_take_gigabytes.py`, `chargers_swing_at_limit.py`, `drain_reverts_slow_region.py`, `late_returns_cut_reserve.py` | The same conditions. Known issues gained sizes and bounds, so they can now fail as worse |
| The harness's `fleet.py`, the outsider's `background.py` | A hook, and a field with its default |
| The outsider's `lifted` | It may be `untried`. A counter-example still breaks it |

## Gaps in what is new

- Most commands of a drift now pass through `Orders::apply_series`, which firmware doesn't run. A drill no longer shows a fault of `Orders::apply` for those commands. `rules/series.rs` and `shard/series_tests.rs` hold the two ways against each other, but by their author's account no test fails without `may_end_nap`. No planted bug lies in the series.
- With `unsealed`, live answers about past windows are not kept. Only pages, and the sums after the run, are judged for them.
- With `unsealed`, the drill waits 30 s and more longer for two copies, also of its own readings. And a false claim of two copies is not seen for spans beyond the horizon.
- `audit/check` knows nothing of `unsealed`, so only the judge checks those readings.

## The planted bugs

Each was built as `planted/run` builds it, on "Write up the burst at a ramp's start", and played once on 6 cores of a shared Xeon (model 207). All nine scenarios passed without a bug.

| Bug | Caught as |
|---|---|
| `no-deduplication` | `double_counted`, 200,754 |
| `ack-before-fsync` | `lost`, 88,121 |
| `ack-with-one-copy` | `lost`, 38,931 |
| `no-fsync` | `lost`, 258,422 |
| `coverage-over-connected` | `wrong_coverage`, 541 |
| `device-has-no-check` | `wrong_way`, 561 |
| `device-has-no-fence` | `out_of_order_applied`, 3,282 |
| `no-command-deadline` | `deposed_applied`, 3 |
| `device-never-reverts` | `held_past_lease`, 2 |
| `blind-controller-renews` | `held_past_lease`, 23 |

The six that name a test were not played for this entry.
