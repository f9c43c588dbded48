# Leads that nobody has followed

Testers noted these, and had no time to show or rule them out. None has been repeated with a control. Later fixes may have ended some. Paths are under `crates/`, or under the crate that the heading suggests.

## Control, at d131652 and 24fbadd

- Moving 15 devices onto a limited feeder left it at 150% for 3 to 4 s. Seen twice, with a reboot or a backlog. Their readings go to the former feeder until the backlog has drained, so they probably count as unheard. See relay/src/detours.rs.
- `MetersDisagree` was pending 35 s after all faults had ended. Seen once, at a load of over 200. Meters that never change their value would explain it. See controller/src/estimator/record.rs.
- A relay that hears devices and can't send to them is never replaced, and counts in `relays_survive`. Read. See core/src/deaf_relays.rs.
- 34 reversions among 40 devices when one of four relays was killed for 2 s. Seen once, at a load of 400, where devices also reverted without a fault.

Not tried: relays that shed hellos, regions of over 5,000, dead times, firmware of 0.3, a concentrator with 2,000 links, and a takeover with over 128 limited feeders.

## Answers, at d6a1ee5

- Fast devices with over half of their readings shed or late would raise `not_following`. Read. See aggregator/src/response.rs, `is_not_following`.
- The console's activation of the whole fleet is the mean of the regions whose commands it has. Read. See aggregator/console/timeline.js, `series`.
- A dispatch in the second after `resume` or `arm` meets a window with no reserve, and gets 409. Read. See aggregator/src/http/dispatch.rs, `reserve_w`.
- A relay that hears devices and can't send to them is never replaced, and counts in `relays_survive`. Read. See core/src/deaf_relays.rs.
- Seconds after an aggregator was wiped, a page of commands with gaps lacked some that an earlier page had. Seen once, without a check of the gaps. See aggregator/src/reader.rs, `commands`.

## Restores and the operator's tools, at d131652 and 24fbadd

- No acks for 60 s after an orderly stop of all nodes and devices, with wall clocks 8 minutes on. Seen in 2 of 8 runs, at a load near 200, without logs. It may be the harness.

Not tried: torn writes or cuts between sites during a restore, memos of thousands of feeders, and rotations of link and command keys.

## The outside check and the known issues

- A collapse of `audit/known/drills/worst-day-eighth.toml` at aabf46c, on a crowded machine, reported 139 `wrong_totals`: one feeder had 31,932 readings counted of 31,965 acked. Those windows were not `stale`, or the judge would not have counted them. The record is gone. Four starved runs at d131652 with 100,000 or 200,000 devices had none, though in the two that collapsed nearly every window was `stale`. Not tried: a collapse whose gateways recover before the windows are read. One way, from reading: a former owner acks readings of a window that differs on its copy, which is the new owner and too slow to publish. Only the present owner's `withheld` marks a window (aggregator/src/finality.rs). The simulation demands that a reading is counted or its window `stale` 2.5 s after its ack, and 400 seeds and 400 directed moves didn't show it.
- `soak.toml` at a tenth never drained once its cores became crowded, and a restarted aggregator still answered 503 six minutes later. A second run was late on crowded cores, and drained. No soak of this code has had idle cores.
- On starved cores, with coordinators' fsyncs of 2.5 s, `enrol` had not ended after 90 s in 2 of 4 runs. It ended in both runs on quiet cores.

## The operator's tools, at 46b6a1d

- Other entries of format 2 may replay differently. A forced removal or a wiped pair could widen a loss, since former tenures stay open. Read. Six random histories of 516b27e upgraded without a difference. See core/src/catalogue/edit.rs:316; coordinator/src/state/orders.rs:47.

Not tried: the systemd units, real concentrators under load, the master keys, `readings_bytes` and `history_bytes`, deletion of windows by age, and five coordinators.

## Fixes of answers, at 1c4a909

Not tried: history files of 516b27e under the new format, TLS, the console in a browser, and a full list of revocations.

## Fixes of gateways, at 1c4a909

- No acks for 60 s after a plain blackout, at a load average of over 120. Seen once, without logs. 135 further blackouts passed. It may be the harness.

## Fixes of coordinators, at 1e77906

Not tried: whole-disk snapshots, partitions, and nodes that run on through a restore.

## Placement and coordinators, at d6a1ee5

- One device of four that hears no acks swaps its feeder's owner every 11 s, without end. Each swap shows `one_copy` for up to 2 s, and nothing was lost in 13 minutes. Seen once. A back-off would also delay the move after a true cut. See coordinator/src/watch/feeders.rs, `on_strays`.
- A draining relay may be replaced by one in its partner's site while its neighbour restarts. The pair is parted again after its rest of 25 s. Read. See coordinator/src/placement/relays.rs, `better`.

## Fixes of gateways, at b1cf1bc

All are from reading.

- A gateway whose disk fills while its neighbour is down loses its tenures before any drain. A removal may then take the only copy in a second site. See coordinator/src/history/gathering.rs.
- Power files are pruned only when one is begun, so a gateway without feeders keeps them all. See gateway/src/live/power_files.rs, `begin`.
- An error in reading `readings.running` holds up the start, though the log needs none of it. See store/src/log/running.rs.
- Each start appends all replacements to their file again, and it goes only once all are trimmed. See store/src/log/store.rs.
- If a copy's block with a contested slot is damaged while it runs, its ledger's sums may differ from the owner's until the horizon. See gateway/src/gateway/copy.rs, `on_contests`.
- A second case of damage in one boot tells the mended holes again, which are named as lost if the other holder has gone since. See store/src/log/catalog.rs, `placed`.
- Seed 7100857 of the simulation ends with one copy of some readings. After a leap and an emptied disk, its periods of 10 s are sealed at 1.5 s each, and the run ends first. Seen, also at d6a1ee5.
