# Fault tests and judges that changed since 0.3.0

A fault test may change only if it was wrong, and its replacement must be as strict. Each change below was read by someone who didn't write it.
New tests and drills are left out.

Those under the two headings "Looser" are **not as strict** as before. One of them excuses lost data: the simulation's allowance for two readings in one slot.
Two accept slower control: the estimator's bounds, and the time to meet a dispatch. The rest follow from stricter marks, or end false alarms.

## Strictness that was lost, and is restored

| Test | Change | Now |
|---|---|---|
| `enrolled` and `copies` of `audit/outsider` | An ack could name any feeder that its device ever had. That suited a fix of [moved-device-refused](bugs/moved-device-refused.md) which was then dropped | An ack must name the feeder of the reading's time again, and a doctored record shows that the check sees it |
| `readings_that_only_a_late_holder_has_join_the_history` | Its coordinators lost power 2.2 s before the rest, so the plain blackout was no longer played | It plays both. It draws no twins, as in 0.3.0: a twin keeps its backlog through the leap of an hour, and is rightly refused it |
| The simulation's `may_contest` | Any slot could get two readings in a seed with twins and a blackout. The three seeds of [two-readings-one-slot](bugs/two-readings-one-slot.md) were in no test | The allowance is cut down to those below, and `tests/twins.rs` keeps the seeds |
| `known_loops_miss_rarely` | Seed 2452 passed, gave way to 1317, and was in no test | It gates |

## Looser, for a fault that stays

The simulation failed whenever a slot got two readings. It now allows that in three cases, all of [two-readings-one-slot](bugs/two-readings-one-slot.md).
A `contested` loss must then name the slot, just those windows must be `stale`, and no other feeder may be named.

| Case | Before |
|---|---|
| Twins or misdated readings, with two gateways away | Mostly not drawn |
| A twin that has not been refused since the last blackout | A failure, in about 1 of 1,000 seeds with twins. The oracle doesn't ask for the failover that this needs |
| A misdated reading meets one that is on one disk and was never acked | A failure. Seed 1044121 passes only by this allowance |

`a_log_that_is_trimmed_into_the_future_confirms_nothing` draws no twins. Its gateway never counts again, and a twin's seat waits for that holder.

Twins no longer all differ by 5,000 W. Two such contests cancel in a window's sums, and a reading is then acked from one disk, which the oracle used to excuse.
`tests/equal_sums.rs` keeps that workload, and now gates CI. It fails on any error, where it looked for one, but plays 12 seeds of its 58. Seed 42, which showed the bug, is among them.

## Looser, for a reason

| Test | Allows | Reason | Bound |
|---|---|---|---|
| The judge's `doubts.rs` | Windows that stay `stale` | A restarted log can't vouch for its end while the other holder is gone for good, and must say so | From 6 s before the crash to 5 s after the restart, on the feeders of the gateway that is gone. A test checks both ends |
| The judge's `unknowable` | A loss that names feeders which lost nothing | No disk tells whose blocks were torn off two logs | Only after two gateways were damaged together, and only feeders without a third holder |
| `true_copies` and the judge's `claims.rs` | A gateway that has dropped a sealed file counts as its holder | A false alarm: [judges-false-alarms](bugs/judges-false-alarms.md) | The record has no time of deletion, so a false claim between a deletion and the next copy is not seen |
| The judge's `past.rs` | A sealed file outlasts a torn disk, and a file of the past outlasts an old one | Neither fault of a drill takes those files | |
| The judge's `archived.rs`, the audit's `retained_files` | Readings in the archive count as two copies, and files that retention may delete are not judged | False alarms | The fsyncs of archived readings are not judged |
| `lease/tests/handover.txt` | The second standby takes over 20 ms later | Standbys are 40 ms apart: [handover-slips](bugs/handover-slips.md) | The transcript is still exact |
| `relay/tests/relay.rs` | A loan of listeners ends after 43 s instead of 23 | [concentrator-strands-devices](bugs/concentrator-strands-devices.md) | The end is still checked |
| The same | A meter may be told a lower rank than its own | A region with few members invites more | The number invited is exact, and each vote must be passed on with its true rank |
| `controller/tests/estimator.rs` | Six bounds on the time to see a step rose by 9 to 13 ms, to at most 39 | The price of [minority-moves-region](bugs/minority-moves-region.md) | No bound on liars changed, nor any of 55 ms or more |
| `controller/tests/steering/dispatch.rs` | A dispatch is met from 8.6 s instead of 8 after a takeover, and from 10 s instead of 6 in another test | A controller that has not seen the step can't rule out a dead time | Both tests are new since 0.3.0. The bounds on steps and overshoot are unchanged |
| `Unpublished` of both judges | A window of the last second before a power cut of over 10 minutes may be missing in a region that saved none of it | It was excused only if no region had saved any, so a cut just after a span's start failed a sound drill | Only windows of which the region has nothing stored or acked |
| The audit's `copies_of` | A stored reading that was fsynced a second before a refused one was sampled is not that one | A rebooted device can sample the same values into a used slot | The count of stored readings is still exact, and acked readings are not concerned |
| The drill's watcher | It asks for missed windows on another thread, and drops rows of the answer that are below events read meanwhile | Its own wait made windows late | Only rows whose order against an event is unknown are dropped |
| The drill after a restore | It resumes before it reads windows back | The undone time is `stale` until then, by design | The devices have stopped by then, so no command is affected |
| `an_older_revision_just_beyond_the_horizon…` | A window of 608 s ago may be whole instead of `stale` | The gateways now publish it again | It must have the true revision. The old demand is made of a window of 655 s ago |
| `old_logs_are_sealed_whole_through_power_cuts` | A third copy for a while | It goes only once the other two have been read | Exactly two are awaited, and under two fail at once |
| The simulation's concentrator | New ports towards the gateways at each start | The real one binds port 0. With a fixed address, seed 3302962 gave a twin an ack that was meant for the former start | The seed is kept. A kernel that hands out the same port again is not modelled |
| `zeros_in_what_was_saved_shorten_the_log` | A tear is still told at the next start | It is now told until it has been heard | After `forget_tear` the old demand holds, and a new test covers the time before |
| `a_node_added_later_needs_no_change_to_the_others` | The initial nodes may include a later one | It asserted [init-again-keeps-first-addresses](bugs/init-again-keeps-first-addresses.md) | Secrets and links are checked as before |
| `archive/tests/upkeep.rs`, the two former expected failures after a restore | They have a gateway's evidence | The fixes rest on it | Without any gateway's disk, [restore-from-before-rebuild](bugs/restore-from-before-rebuild.md) is still a named loss |
| The judge's `restored` | Reversions, late edges and overloads after a restore | It starts stopped: [judges-false-alarms](bugs/judges-false-alarms.md) | Every later command must disarm, and each region must get one every 2 s. A stop without a restore still fails |
| `orders` of `audit/outsider` | A command that some device had before an order doesn't count as obeying it | A late copy of an earlier stop made the `resume` between two stops look like a relapse | Commands that don't obey are judged as before |
| `short` of `audit/outsider` | A live event may lack what was acked while it lay unread in the reader's socket | A false alarm: [late-reader-blames-stream](bugs/late-reader-blames-stream.md) | It must have what was acked 3 s before its `window_end`, and 3 s before the reader last waited for it |
| The simulator's threads (`rig/simulator/src/layout.rs`) | A fleet of small feeders gets more threads, so its devices run late less often | One thread couldn't send their datagrams: [pause-overloads-gateways](bugs/pause-overloads-gateways.md) | Devices, rates, faults and the rule for a void run are the same. The console's pass at full size rests on it |
| `audit/known/drills/storm-quarter.toml` | It is deleted | It gave no verdict before the fix of [storm-feeds-itself](bugs/storm-feeds-itself.md), by its author's word, nor in the second reader's one run after it | The storm that showed the bug recovered in 6 of 6 runs. Two unit tests gate, and no test plays a storm on few cores |
| The simulation's twins behind a concentrator | They forget a reading after 9 minutes, where a device keeps it for 10 | One that its concentrator bars is never answered, which failed seed 7200499 | Direct twins keep theirs, except after a leap |
| The simulation's `copies.rs` | A reading in `readings.replacements` counts as a copy | Every read applies that file | Only its fsynced bytes count |
| `store/tests/{log,sealed,lineage}.rs` | `readings.running` is not litter. The test of zeros cuts the power first | The running index is new, and places zeros that it covers | `damage_in_the_open_segment_costs_only_its_own_blocks` has that case |
| `no_node_gets_the_map_of_a_backup_whose_coordinators_have_been_replaced` | Its config names a fourth coordinator | With the backup's own three it is an ordinary restore | The assertions are the same |
| `a_draining_gateway_keeps_the_only_copy_in_its_site…` | The last removal may be forced | `--force` must now wait too, so each try is made both ways | The test after it demands a removal without force |
| The oracle's `found_out` | After a leap forward, a second reading that was sampled before the twin's first refusal | The old comparison took a leapt time for a later one: [a false alarm](#twins-at-a-leap) | The newest sample of any device at the refusal, so one that is dated ahead widens it |
| The simulation's feeder limit | 8 kW a device, where it was 4 | Its devices' power ignores orders, so a guess of their headroom rightly held an order back in seed 11401257 | The demand is the same, and that seed is kept. The change is to every seed's workload, and leaves limits to `controller/tests/steering` and the drills |

The simulation leaves out the archive's upkeep, so its records count as written. `crates/archive/tests/upkeep.rs` and the plan `archive` cover it.

## As strict, or stricter

| Test | Change |
|---|---|
| `synced_before_ack` and the judge's `storage.rs` | A damaged gateway excuses only its own fsync |
| The audit's `health.py` | Saving and publishing are demanded after a restore |
| The judge's `limits.rs` | An overload of over 2 s fails a drill |
| `backlog_drains` of `audit/deployed`, the simulation's `totals.rs` and `past.rs`, the backup's test | Their excuses are out: [checks-loosened](bugs/checks-loosened.md) |
| The simulation's plans | They add twins, failing reads, dead disks and missing segments from random streams of their own, so a kept seed keeps its faults |
| `coordinator/tests/machine/testdata/repair.txt` | It follows the earlier sealing of a returning gateway's time. The same feeders are named as lost |
| `coordinator/tests/machine/{sealing,pairs}.rs`, `coordinator/tests/cluster/harness.rs`, `archive/tests/upkeep.rs` | Their set-up, a refusal's kind and the number of objects follow the product |
| `aggregator/tests/aggregator/{finality,commands}.rs` | One no longer revises a feeder beyond its enrolled devices. The other demands a shorter gap |
| `cut_links_lose_no_reading`, the lanes' test of stalled queries | They await the state that they used to assume. The first one's command names every class |
| `coordinator/tests/cluster/seeded.rs` | It has more steps and checks, and asks for the audit log with the map version that it has seen, as an aggregator does |
| The plan `archive` of `audit/outsider` | `rebuild` may exit 1 with `NOT COMPLETE`. It must now both fail and name the missing object |
| `log` of `audit/outsider` | It dates a command by the foremost devices' clocks. Their median was 300 ms behind while they ran late |
| `a_peer_that_floods_fills_only_its_own_queue` | It floods with distinct messages, since equal ones now wait only once |
| `a_coordinator_returns_after_a_restore`, the orders' `signal` | They wait until coordinators have caught up, and until a SIGSTOP has taken hold |
| `audit/outsider` after a leap of the clocks | It reads back 4 s more. Two readings of devices that ran late lay before its range, and looked lost. Both were on two disks |
| The API tests' `pause` | It waits until every thread has stopped |
| `aggregator/tests/aggregator/tokens.rs` | The aggregator first hears a coordinator, since [other aggregators alone](bugs/revoked-token-returns-with-old-map.md) no longer vouch after a start |
| `coordinator/tests/machine/testdata/{late,repair,restart}.txt` | Other holders keep a few files, and there are two more fetches in `late`. Losses and refusals are the same, and every file that had two holders has two |
| `controller/tests/steering/{dispatch,limits}.rs`, `relay/tests/overload.rs` | One has the same bounds through a helper, one allows less overshoot, and the model charges for shed direct hellos too |
| `audit/known/clusters.py` | Fixed cases became tests that gate. `rollback_unnoticed` rolls back every server, and its former case gates |
| The judge's `takeover_ms` | [A halted holder can't carry on](bugs/judge-misses-slow-takeover.md) |
| `timely` and `takeover` of `audit/outsider` | They are `untried` if its devices ran late throughout, where they failed for a missed doctored record. Their counter-examples are the same |
| `no-revert` of `audit/outsider` | It is `untried` only if every hold met a lag of over 150 ms or an outage. Its doctored record drops a renewal that was owed |
| `planted/` | `ack-with-one-copy` plants its bug at the copy, since an owner that ignores its copy never becomes steady. `replay.toml` replays at every phase of a renewal |
| The simulation's oracle | A contested slot no longer excuses an ack from one disk, the acked reading must be kept, and a reading is counted or its window `stale` 2.5 s after its ack |
| The judge's `check_restored`, and `restart` in its tests | A restored cluster that is silent is not live. So the helper plants its 200 reversions, where it made a silence |
| `export.rs`, `aggregator/src/cut.rs`, `aggregator/src/http/readings.rs`, `raft/guard/tests.rs` | Each asserted a bug: a missing row, two missing marks, and [gone coordinators](bugs/restore-keeps-gone-coordinators.md). Each demands the opposite now. The row may be missing only if the minute ended before the enrolment |
| `controller/tests/steering` | 1,000 seeds gate where 200 did, a report's load has noise, and moved devices get no allowance |
| `coordinator/tests/machine/{logs,restores}.rs`, `store/tests/contests.rs`, `aggregator/src/{currency,headcount}.rs` | They follow new types, with the same assertions and more cases |
| `torn_tail_unnoticed`, `false_loss`, `megawatts_lost` in `audit/known` | Each shows what its fix has left. The former cases pass, and tests that gate cover them |
| Five more cases of `audit/known` | They went with their fixes, whose entries name the tests that gate. Three passed once more, and in two the order is now refused. Those run in virtual time, so no real cluster plays these five in CI |
| `no_commands` in `audit/known/drills.py` | It demands an applied command in each region, where one coordinator's grant would do. Control that never returns counts as the bug. No command is applied without a grant, so it fails wherever `no_lease` did |
| `drains_that_end_while_an_aggregator_is_away_hold_up_no_enrolment` | Its steps moved into a helper. They and the assertion are the same |
| `known_full_disk_gives_twin_second_reading` | Its 24 seeds gate CI again, with twins that keep their readings. A new test demands no contested slot beside a full disk |
| `known_upgrade_reopens_old_node_changes` | It gates, and also encodes and decodes the state. A new test covers nodes from before the upgrade |
| `a_draining_gateway_keeps_its_log_and_seals_it_while_its_neighbour_is_away` | The removal passes through a coordinator's checks, and must also be refused while the gateway is down |
| `archive/tests/upkeep.rs`, `aggregator/tests/aggregator/windows.rs`, `store/tests/lineage.rs` | A catalogue has a checked gateway, a relay's report one more counter, and `holes` an argument. The assertions are the same |
| The simulation's `fails_in_turn` and `FIRST_TWIN` | The first only takes allowances away. The second renumbers twins |
| The four cases of `audit/known/copies.py` | They went with their fixes. Two have a Rust test of what is left, which is expected to fail. No real cluster plays them in CI |
| `audit/upgrade` | It demanded that old firmware apply no command, which was the step from 0.2. Firmware of 0.3 works as it is, so it must now obey, before and after flashing. It also runs `init`, and forces the enrolment that makes a region, as 0.3 demands. The force covers its other enrolments too, whose guards it never judged |
| `two_logs_that_are_lost_with_the_coordinators…` | It asserted [a bug](bugs/restore-hides-loss-of-pair-in-one-site.md): no loss for two gateways of one site. It now demands one on all 12 feeders, and still that it is withdrawn. So it also pins that fix's cost, a loss that may be false |
| The two tests of limited reserves in `aggregator/src/balancer.rs` | They expect four fifths of the former watts, still exactly. Four in five of their batteries follow, so the old figures were [the bug](bugs/reserve-counts-room-kept-for-others.md) |
| `old_files_keep_their_medians` | A file of version 4 gives 49,901 mHz where it gave 49,900, since it [keeps the median that it had](bugs/upgrade-still-moves-final-medians.md). It is as exact, and also writes the file again |
| `an_address_of_several_lines_is_no_row` | Its address has one more comma, and so a row's width. That is harder to tell from a row |
| `controller/tests/steering/{model,dispatch}.rs`, `aggregator/tests/aggregator/world.rs`, the bench of `aggregator/src/feeds.rs`, `coordinator/tests/machine/{precedence,restores}.rs`, `examples/test_device.py` | New fields, arguments and helpers, whose defaults are the former behaviour. The aggregators' model drops history for an aggregator that it doesn't run |
| The simulation's `sites`, `crowd`, `timed_from` and `drained_by` | Only new plans set them. Seven more seeds are kept |
| The simulator's late samples | A sample from a hold that has ended [no longer revives its order](bugs/late-simulator-judged-wrong-way.md) in the household's model. The judge is unchanged |
| `known_revision_stays_fallen_until_supplement` | It gated while its fix stood, and is expected to fail since that was undone. It no longer checks a second feeder, which its model tore without telling the catalogue |
| `no_empty_window_stays_stale`, `known_time_wrong_after_blackout` | The first gates, with the same seeds and demand. The second has two more seeds |
| `readded_gateway_supplements_final_windows` and the harness of `audit/known` | Its steps moved into a helper that its sibling shares. The harness takes several regions, and moves or bars several devices |

## Twins at a leap

For a while, a direct twin of the simulation forgot its readings after a leap of time. A second reader objected that this avoided a failure.
That was [an error of the oracle](bugs/full-disk-gives-twin-second-reading.md), which compared a reading's time with one that had not leapt. It now goes by the devices' times, and twins keep their readings again.

## The console

Its tests gate CI with 2,400 feeders again, unchanged. They were expected to fail while [pause-overloads-gateways](bugs/pause-overloads-gateways.md) was open.

The tests of red alarms measure a line again if the banner was redrawn under them. Their assertion is the same. A second reader found them as strict: only a missing box is tried again, a line that has gone times out, and ten misses fail the test.
