# Leads that nobody has followed

Testers noted these, and had no time to show or rule them out. Few have been repeated with a control. Later fixes may have ended some. Paths are under `crates/`, or under the crate that the heading suggests.

## Control, at d131652 and 24fbadd

- `MetersDisagree` was pending 35 s after all faults had ended. Seen once, at a load of over 200. Meters that never change their value would explain it. See controller/src/estimator/record.rs.
- 34 reversions among 40 devices when one of four relays was killed for 2 s. Seen once, at a load of 400, where devices also reverted without a fault.
- A feeder of mixed devices drew 106% of its limit for 1 s after all servers had restarted. Seen once at 2eb905f, in a void drill. Eight later runs stayed within 103%. See controller/src/steering/limit.rs, `on_load`.

Not tried: relays that shed hellos, regions of over 5,000, dead times, firmware of 0.3, a concentrator with 2,000 links, and a takeover with over 128 limited feeders.

## Answers, at d6a1ee5

- Seconds after an aggregator was wiped, a page of commands with gaps lacked some that an earlier page had. Seen once, without a check of the gaps. See aggregator/src/reader.rs, `commands`.
- Just after a cut had healed, a stream never carried the revisions of 9 windows. Seen once, and not again with five triggers. It may be the reader's lag, [stream-skips-revisions-after-start](bugs/stream-skips-revisions-after-start.md) or [stream-loses-windows-around-a-pause](bugs/stream-loses-windows-around-a-pause.md).

## Megawatts from the gateways, and medians, at 2eb905f

All but the first are from reading.

- With 100 regions, an aggregator that made megawatts again still dropped 100 chunks of history after 8e675c1. They were repaired later. Seen, and not traced. d6a1ee5 dropped none in one run.
- Each request reads a whole span file, of all regions. With many feeders, answers may take over 2 s and be asked for again. They share a queue with the saves of the present, which are dropped uncounted. See gateway/src/live/power_files.rs, `read`.
- In hours without an agreeing majority, under a quarter of wrong meters may give the median their value, if an outer group's median has become 0 or 65,534 in a merge. See core/src/frequency.rs.

Not tried: thousands of feeders.

## Restores and the operator's tools, at d131652 and 24fbadd

- No acks for 60 s after an orderly stop of all nodes and devices, with wall clocks 8 minutes on. Seen in 2 of 8 runs, at a load near 200, without logs. It may be the harness. At b1cf1bc, 240 stops with a step of 8 minutes passed, each cluster on one crowded core.

Not tried: torn writes or cuts between sites during a restore, memos of thousands of feeders, and rotations of link and command keys.

## Restores, removals and the archive, at 736d681 and eed3a47

- After such a split, an export failed on an `unknown` gap of 50 s in which the cluster was off. Seen in 2 of 2 runs. See aggregator/src/history/absences.rs, `Survey::idle`.
- A restore that is rehearsed with write access to the real archive, against the guide, may delete the real manifests and rosters. Read. It [can't be told](bugs/rehearsed-restore-stops-real-fleet.md) from a real restore, and a rebuild then gets its roster. See archive/src/recorder.rs, `outdated`.
- A restore under a mistyped `url` uploads there. With the `url` mended those files are named as lost. Seen once, and it [now takes `--force`](bugs/init-takes-mistyped-archive.md). See archive/src/upkeep.rs, `list`.
- If every gateway of a backup has been replaced since, expired files may be named as lost. Read. See coordinator/src/history/inventories.rs.
- All feeders were `stale` for at least 15 s after a restore that undid two removals. Seen in 1 of 3 runs. The memo may have lacked the removals. See coordinator/src/history/memos.rs.
- Windows gave 503 after a restore that lost two of three gateways, and two power cuts. Seen, and not timed.
- A backlog was not acked within 60 s after a restore and a power cut, while both holders were away. Seen, without a control.
- With `DIR/cluster.toml` deleted, `emergency-stop --dir` fails, though `admin/` has a copy. Read. See runtime/src/provision/mod.rs, `exists`.

## The outside check and the known issues

- `drills/heatwave.toml` ended with a few hundred readings unacked in [2 of 3 runs](../docs/performance.md), on a host that withheld some CPU time. Not traced, and [not the hold of a backlog's first acks](acks-first.md#the-heatwave).
- One of 7 collapses of `drills/worst-day.toml` on 2,400 feeders was judged not safe. Its record was not kept, so the violation is unknown. Four more were safe. See [worst-day-collapses](bugs/worst-day-collapses.md).
- `soak.toml` at a tenth never drained once its cores became crowded, and a restarted aggregator still answered 503 six minutes later. A second run was late on crowded cores, and drained. No soak of this code has had idle cores.

## The operator's tools, at 46b6a1d

- Other entries of format 2 may replay differently. A forced removal or a wiped pair could widen a loss, since former tenures stay open. Read. Six random histories of 516b27e upgraded without a difference. See core/src/catalogue/edit.rs:316; coordinator/src/state/orders.rs:47.

Not tried: the systemd units, real concentrators under load, the master keys, `readings_bytes` and `history_bytes`, deletion of windows by age, and five coordinators.

## Fixes of answers, at 1c4a909

Not tried: history files of 516b27e under the new format, TLS, the console in a browser, and a full list of revocations.

## Fixes of gateways, at 1c4a909

- No acks for 60 s after a plain blackout, at a load average of over 120. Seen once, without logs. 135 further blackouts passed. It may be the harness. At b1cf1bc, 240 stops with a step of 8 minutes passed, each cluster on one crowded core.

## Fixes of coordinators, at 1e77906

Not tried: whole-disk snapshots, partitions, and nodes that run on through a restore.

## Placement and coordinators, at d6a1ee5

- A draining relay may be replaced by one in its partner's site while its neighbour restarts. The pair is parted again after its rest of 25 s. Read. See coordinator/src/placement/relays.rs, `better`.
- A coordinator had exited by the end of a run of pauses and cuts that never killed it. Seen in 1 of 7 runs, without its log or exit code. The same faults again at eed3a47, and 354 pauses, cuts and kills of coordinators at 736d681, ended none. It may have been the harness: stopped processes of a background job get SIGHUP when its shell ends.
- `node add` right after an orderly stop is refused for up to a second, though deployment.md has no wait. Seen. The message says to try again.

## Fixes of coordinators, at 95beb33

- A node that restarts after an enrolment's warning [may vouch for the old roster again](bugs/restart-forgets-warning.md), if it gets its map from a coordinator that lacks the order. Read.
- After a restore at the config's addresses, a node that restarts may follow moved coordinators that outlived it, if it hears those first. Read. See runtime/src/link/mod.rs.

## The last fixes, at 3f94e7c

All are from reading.

- Each start asks again for the megawatts of every chunk with over 2% of late readings, for up to a day. See aggregator/src/balance.rs.

## Devices and clients, at 48a1a33

- Devices that were moved or revoked about 40 times in 90 s went round their former seats, and some still had unsaved readings 70 s later. The backlogs shrank slowly. Seen in 3 of 3 runs, and not watched to the horizon. Each round's detour replaces the last. See gateway/src/misseated.rs, `decide`.
- A limited feeder drew 142% and 111% for about a second, shortly after its devices had reverted. Each was seen once, at a load of about 175.
- A row with a mistyped device, between two stray quotation marks, is still passed over. Read. See enrolment/src/lib.rs, `has_swallowed_a_row`.
- A relay that answers a remaining controller too slowly for any vote to count still counts in `relays_survive`. Read. See controller/src/relays.rs, `is_reached`.

Not tried: a real concentrator, the console in a browser, Prometheus, reports, bad enrolment files, retries under a renewed token, and devices faster than 200 ms.

## The core, at 48a1a33

Not tried: two devices with one id, damage under a running gateway, the archive, restores, link delays, and more than 560 devices.

## Restores and the operator's tools, at 48a1a33

- Just after two gateways had returned late to a restore, 4 windows lacked one of 6 acked readings, and were not `stale`. Seen once. The check allowed no time for publishing. Later runs allowed 1.5 s, and didn't show it.
- With seven coordinators in the backup and three in an outdated config, the other four can be a majority beyond a cut. Read. See coordinator/src/raft/guard.rs, `may_drop_voters`.
- Blocks in logs of 0.3 have outer medians that are odd by chance. A count of them after the upgrade may take that for readings further out. Read. See core/src/frequency.rs, `places`.
- With a `readings_bytes` under one period, files expired right after a blackout, and their windows stayed `stale`. Seen once, with a size that only a cluster for drills takes unforced.

Not tried: the systemd units, TLS and `rotate api`, the master keys, a real S3 store, and retention by age in real time.

## The last fixes of control and answers, at 33200b7

Not tried: a stand-in's retention with drains or a full disk, streams across leaps of time, regions of over 5,000, liars beside a dead relay, and `site_losses` while a coordinator is added or drained.

## The core, at 3783b093

- A relieved feeder was over its limit for 2.4 s while devices were cut from their relays. Not repeated: with up to half of 20 cut it took 1.3 s, and in the model up to 2.1 s with devices that lag. With 14 cut, the region lacked its quorum of votes.
- A feeder was at 121% for 0.3 s when all gateways returned. Seen once.
- Commands stopped for 5 s after both controllers were paused for 0.5 s. Seen once, in a stalled run.

A record of 708,573 acked readings, 364 orders and 181 faults lost and doubled none. Its faults included cuts of only TCP or UDP, whole roles paused or killed, stutters and wiped disks.
Not tried: a stale holder's too high limit, a deposed gateway that curtails, and a drained controller as the only survivor.

## Clients and connectors, at 3783b093

From reading:

- `prequalify` now judges a fleet of slow meters, whose windows used to be void. Their lag may fail a rule that the true power meets.
- An inverter that has been silent, and whose connection another client has taken meanwhile, doesn't join its neighbour's.

Not tried: variants of enrolment files and point lists, and TLS on the API and the station.

## The operator's tools, at 3783b093

Each was seen once.

- A drained relay or aggregator doesn't stand in when all others die.
- A rehearsed restore keeps the gateways' write key, and uploads into the real archive.
- A cluster's first, partial minute was not `final` 7 minutes after the next one was.

Not tried: `deploy/machines` under systemd, `rotate api` over TLS, `history_bytes`, and cuts during a restore.

## The first fixes of 0.5.1

Seen once or twice, and not traced:

- The outside check's `handovers` with seed 10223 broke `summaries` on crowded debug builds, and in one of two runs of 0.5.0.
- A passing run of `streams-block-failover` had one takeover of 10 s, in which no device reverted.
- On crowded cores, `outage-stays-unknown`, `returning-devices-overshoot-relief`, `reload-takes-cut-secrets` and three cases of held orders were each wrong once.
- A dispatch dipped to 50% for under a second after a controller's restart, with one feeder dark. The model shows it only if all controllers restart, since a new one must first see that the feeder is dark.

No check takes a node back to 0.5.0 in the middle of an upgrade, as the manual allows.

## From the tests of the second fixes

Each was seen once or only read, and has no test.

- `audit/check` takes a refused reading for stored if its slot holds an earlier, acked one.
- The outside check's `dispatch` and `orders` each failed once while their devices ran late.
- A standby that has never held the lease pads none of its probes. If its long packets are lost, it may take a region once from a holder that lacks a relay, until its own probes flap. See controller/src/relays.rs, `command_bytes`.

## Saved readings, in the third fixes

- After a restore, an old snapshot of a gateway's disk passes for whole if it is later than the backup. If the other holder is then removed, what the two saved after the snapshot may be in no loss. Read. See coordinator/src/catalogue/gateways.rs, `Start::new`.

## The last check of 0.5.1

These were seen while the host withheld 5 to 50% of the processor time, and are not traced.

- The case `slow-devices-throttled` was wrong in two runs: a feeder that can't overload was held at 34% and 64% of the activation.
- In the agent's test of refreshes, the inverter that doesn't keep its timer was saved as following. A restarted agent offers it until an activation has shown that.
- `roster-cold-start` never became steady, since region 0 stayed partial or stale for a minute.

## Keys and deployment, at 3c1b3888

These are from reading. Nobody has run the image in a container runtime.

- A pod has no writable place for `nordlicht backup` but the data folder, and backup.md's restore names a user that pods don't have.
- `deploy/kubernetes` passes no environment, so `key_from_environment` can't work there.
- The image's `/var/lib/nordlicht` belongs to root, so a named Docker volume may be unwritable.
- Nothing in `status` names a node that still has an old token key, and so honours ended tokens.
- A second `rotate api` over a day later begins a new rotation, and overwrites `api-ca.pem`. It says "Step 1 of 2".
- The next command key follows from the list's number, which `rotate devices` changes. Repeating both in another order after a restore of `admin/` gives another key.
- `rebuild` probably revives tokens that were revoked since the last manifest.

Ruled out: a roll starts a drained relay or gateway that has been stopped, since that shows `DOWN` too.

Not tried: late HTTP requests, replays through concentrators and tunnels, the agent in a rotation, and the archive's key.
