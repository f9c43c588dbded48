# A second reader's verdict on the tests that changed after 0.6.0

A model that wrote none of the changes read `git diff 3c1b3888 213c2fbc`. It built and ran nothing, so each verdict and each remedy rests on reading alone.
It read every change to an existing test, judge, mock or model, the manual's changes, and each new case that gates CI. It read the fixes themselves only in part.
A star marks a change, or a loss in a declared rewrite, that its author didn't declare.

## Kinder

| Test | Change | What it would now miss | Remedy |
|---|---|---|---|
| `late-gateways-push-past-limit`\* | It moved into CI, and waits 20 s for the push, where it waited 5 | A push that is up to 20 s late after a power cut. Only the first 2.5 s are judged against the limit | Make the body `play(stage, push_s)`, and add a `@timed_case` that passes 5. Record the orders until the push has come |
| `chargers-take-a-dispatch` | A limit may outlast the agent by 32 s, where it was 11. The mock no longer sets `profile_s = 10` | An agent that ignores `profile_s`. No test sets that key any more | Give `Charger` a field `profile_s` for its line of config. Set 10 here, and demand 11 s |
| The same\* | The least current is taken only from profiles that begin at once | A trial profile under 6 A | Note every profile's amperes in `Point.take`, and take the least of those |
| OCPP, `a_profile_is_in_tenths…`\* | It demanded the exact `validTo`, start and duration. Now it asks only that no limit is left 30 s after a later look | A wrong or missing `validTo`, which no mock reads, or a life that is some seconds too long | Assert that `validTo` is the start plus the duration, and at most 30 s after the call |
| OCPP, `values_that_are_old…`\* | Values had to be refused at 2,001 ms either way, and taken at an age of 1,900. Now 3,000 and 1,000 | A bound anywhere up to 3 s, where the manual says 2 | In `meter.rs`, assert that `off_ms` is set at ±2,001 ms, and not at ±1,900 |
| OCPP, `one_that_ignores_its_limit…`\* | It pinned the ban to 20 s exactly. Now it looks only minutes later | A ban that comes too early, or 10 s late | After `activation = 1000`, assert the full offer at 15 s, and none at 30 s |
| OCPP, the test of `meter.rs`\* | It no longer has a value for phase `N`, or the figure `1,5`, and doesn't look at `current_a` | A neutral that is added to the power, or the wrong phase's current | Put those two values back, and have `read` return the current too |
| Stories, `is_undated` | A window may stay `stale` and never be `final` wherever the product's own catalogue has a `reseated` mark | A mark that never ends, or one that is set without a cause | Require `doubt.windows.end != Window::NEVER`. Note in `enrol` the feeders that were changed at a tentative time, and excuse only those |
| Stories, `losses` | The time of a lost roster counts as a loss of every feeder once `register` is `None`. An enrolment without an answer also makes it so | Acked readings of a known feeder that are gone in that time, while the API names no loss | Go by a flag that only `doubt_register` sets, and name only the feeders that the roster lacks |
| The simulation's oracle, `on_shown` | `partial` may be either value between two bounds. The lower takes every reading to be as short as the shortest | A false `partial` in a window with mixed intervals, even at its whole revision | Sort the eighths of the readings on two disks. Take the sums of the `revision` smallest and largest, each at most `8 * devices` |
| The judge's `wrong_coverage`, and the checker's `marked_partial` | With fast meters, an early revision may be `partial` if its left-out readings could explain that, and any window may once its readings are deleted | A false `partial` there | Each counted reading covers an eighth at least, so cap the upper bound of `uncovered` at `8 * devices - readings`. No more can be had from the record |
| The outsider's `coverage` | A window with a conflict is no longer checked for a false `partial` | That | Drop the condition on conflicts from the `where`, and write `if(same and conflicts + my_conflicts = 0, …)` |
| The spool's seeded test | Its faults take turns between two logs, and a new draw changes what each seed plays | The log of recent readings gets half as many faults | Arm both `RECENT` and `OLD` at each fault |
| `moved_from` in `cluster/reports.rs` | It expects what the product's own `open_from` gives | A wrong `open_from` | Expect `cut.window().minus(N)`, with N written out |
| Stories, the folder that went back | A sound disk had to have no mark. Now it may have a possible loss, from 2 s before its last reading on | A loss that reaches on beyond the restore | The old demand can't be met together with the fix, as [the proof](../unwitnessed-setback.md) shows. Also assert that each loss ends by the first reading after the restore |

## Stricter

| Test | Why |
|---|---|
| `one-reading-overloads-feeder`\*, `unheard-relief-overloads-other-way`\* | They judge the held orders at each command, and allow no time beyond the limit. They allowed 3 s and 0.5 s |
| `starves-its-meter`, `known_slow_inverter_only_reports` | A battery of 450 ms must be offered, and one of 500 ms steered |
| `a_quarter_of_the_meters_waits…` | 800 ms in place of 2,100 |
| The judges of `partial`, for whole revisions | A window of fast meters that lacks over a tenth of its time must be marked |
| The charger's mock | It stacks profiles, lags and ramps, and handles calls side by side |
| The follower's `a_span_is_whole_only_on_evidence…` | A span without a window is a gap, and no longer whole |
| Schedules | An ambiguous row must be refused. Its plain forms must still be taken |
| The gateway's `a_load_is_the_rule…` and `a_reading_without_a_frequency…`\* | They also check `idle`, joining hellos and backlogs |
| Stories: old copies, staggered starts, revocations, more seeds | More faults and a new check. An old copy may now return in the kept seeds too, so those may not play what first found their bugs |
| `backup.rs` | It demands the possible loss and a stale page where readings are gone, and a whole page after. Three tests no longer wait for the log |
| The outsider's reader, schema and plans\* | More is recorded and checked |

## As strict

| Test | Note |
|---|---|
| `chargers-misbehave` | The same demands on the new mock, with the default `profile_s` and `delay_ms` |
| OCPP: the other session tests, `frame.rs`, the fuzz target, and the test that left `port.rs` | The seeded test checks the 5 s between profiles. A call with unknown fields must now get an answer. A release may take 1 s, as the manual now says |
| The steering model's devices | A waiting device acts on the ticket of its order's time, as the agent does, which fixes the watts when it steers. That takes away an overshoot that no real device has, and keeps a late response that the old model dropped |
| The estimator's model\* | Without an enrolment or a trip, it draws and passes on the same votes |
| The aggregator's scripted gateways, `feeds.rs`, `tokens.rs`, `windows.rs`, and the simulation's `staleness.rs` and `totals.rs`\* | The same moments, by the monotonic clock |
| `moved_from` in `cluster/currency.rs` | An exact figure, which marks more |
| `restart.txt`, `repair.txt` | Exact outputs, with one more period. The same feeders are lost |
| The coordinator's `an_aggregators_memo_shows…` | It demands a mark where there was none, and a wait where the recovery used to end |
| IEC 104's `what_is_partial…`, the enrolment's `a_text_that_may_be_rows…`, the gateway's `add_plainly` | Each had demanded the bug, and now demands the opposite just as exactly |
| `viewer-fields.txt` | Beside `acks_survive`, it gains `roster_doubted_until`\* and the stock's undone feeders, unheard gateways and `time_unsure`\*. None tells of power |
| `audit/schema/frozen.txt`\* | Fields and one variant are added at the ends, or are skipped |
| The outsider's live reader\* | It gives a silent stream 8 s before it calls again, where it gave 1.5. It stays on a stream longer, and so reconnects less often |
| The outsider's new plan `gales`\* | It now ends with a calm. Its faults are the same |
| The census of waits, the moved test of offers, the archive's tests, the console's wording, the stand-in for `ssh`, and other new signatures | The same figures |

## Promises that became weaker

| Page | Before | Now |
|---|---|---|
| `ocpp.md` | A stop clears the profile at once | Or within 1 s, if another call is open |
| `ocpp.md` | A charger that sends its current is steered | It also needs `GetCompositeSchedule`, and a transaction that began under the agent |
| `control.md` | A dispatch stays under 140% | With unlike devices it may reach 150%, and pass 140% for a second. The README lists that as open |
| `control.md` | No command takes a feeder past a limit | The README lists 16% for a second as open |
| `control.md` | Devices without commands lose their part within 6 s | Or 9 s with slow meters |
| `products.md` | The README listed no bug of a killed `prequalify` | The page says that its test plays to the end. That is a warning, and no fix |
| `known-issues.md` | A restored cluster saved readings without an aggregator | It waits for one |
| `backup.md` | A gateway's lost disk left a restore's time `stale` for half an hour | The outage then becomes a possible loss, even if nothing is lost |
| `api.md` | `stale` for the roster ends once enough nodes are heard | It never ends where a forced enrolment was overstayed |
| `api.md` | A client that reconnects misses nothing | That takes `Last-Event-ID`, or an absence of under 10 minutes. The old words promised more than they gave |
| `api.md` | An order that is dated by `Cluster-Time` follows the last | Behind a slow link it may get 412 |
| `README.md`, `known-issues.md` | No word on links that are slow one way | Readings can be misdated by 250 ms without a mark, and an undated order can be overtaken by 0.5 s |
| `README.md` | A live window is whole or `stale` within 1.2 s | It lists an exception as open |
| `known-issues.md` | | A follower's rows from before wrong clocks were noticed don't say `time_unsure` |
| `threat-model.md` | | A copy of `admin/` also gives the keys of the next rotation of `links` and `tokens` |
| `overload.md` | | A query that has waited for 9 s gets a 503 |

## New tests

None asserts nothing. These assert less than they seem to:

| Test | Gap |
|---|---|
| `no_dispatch_stays_over_140_percent` | It allows 150%, and a second over 140%. Seeds 110 and 695 break the manual's 140% and pass it |
| `preview-misses-overload` | It says "if, and only if", and never checks that feeder 1 goes unnamed |
| `old-cursor-skips-rows`, `drain-deletes-history` | A refusal for any reason passes. Each should demand its own words |
| `station-keeps-old-api-authority` | It prints how many devices still obey after the stop, and doesn't judge that |
| `lost-bundle-moves-median`, `fast-meters-short-unmarked`, `forced-move-counts-twice` | They pass if every window is marked. Each should `need` an unmarked one |
| `pinned-pods-are-evicted` | It checks only that the fields are there, as its journal says |

Three newly listed bugs have no test that is expected to fail: `misled-relay-misdates-readings`, `current-window-lags-unmarked` and `backup-in-recovery-stays-stale`.

These gate CI, and rest on real time:

| Case | On what | Remedy |
|---|---|---|
| `idle-callers-fail-health` | Six of six answers within 3 s | `@timed_case` |
| `idle-callers-lock-out-control-room` | Two of two TLS calls within 5 s, beside 1,000 idle ones | `@timed_case` |
| `stray-notice-frees-all` | The least count of three rounds of 2 s, with 0.5 s for the last answers | `@timed_case` |
| `limit-overrides-owners-pause` | A deadline of 15 s, and a pause that begins 75 s after the mock was made, however long the set-up takes | `@timed_case` |
| `hertz-hides-power`, `one-phase-saved-as-whole`, `starting-value-replaces-power` | At least one reading in a span of 8 s | Wait for a span with a reading, as in `wait_for("a reading", site.saved_w)` |
| `roll-restarts-both-controllers` | One look at which controllers are up | `soon` |

## Fitted fixes, and stray words

No fix that was read is fitted to a script. Two come near it. The agent refuses exactly 32,767 and 65,535 W from a charger without currents, which are the usual marks of an empty register.
And an enrolment's cell of two lines is judged by whether a space follows its comma, whose cost [the journal](../bugs/two-line-address-refused.md) states.

A search of the added lines and the commit messages found no path or name from the machines that the work was done on.

## What was done about it

All rows marked "Kinder" were made strict as the remedies say, and pass. Two gating cases keep their longer waits, and have timed twins with the old ones. [Another reader](0.6.1-last-verdict.md) has checked those edits.
The four cases that rest on real time are now timed, and `roll-restarts-both-controllers` polls. The three spans of 8 s, the weak new tests and the weaker promises are unchanged.
