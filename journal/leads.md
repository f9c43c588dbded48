# Leads that nobody has followed

Testers noted these, and had no time to show or rule them out. None has been repeated with a control. Later fixes may have ended some. Paths are under `crates/`, or under the crate that the heading suggests.

## The outside check and the known issues

- A collapse of `audit/known/drills/worst-day-eighth.toml` at aabf46c, on a crowded machine, reported 139 `wrong_totals`: one feeder had 31,932 readings counted of 31,965 acked. Those windows were not `stale`, or the judge would not have counted them. The record is gone. Four starved runs at d131652 with 100,000 or 200,000 devices had none, though in the two that collapsed nearly every window was `stale`. Not tried: a collapse whose gateways recover before the windows are read.

## The core, at 46b6a1d


## The operator's tools, at 46b6a1d

- Other entries of format 2 may replay differently. A forced removal or a wiped pair could widen a loss, since former tenures stay open. Read. Six random histories of 516b27e upgraded without a difference. See core/src/catalogue/edit.rs:316; coordinator/src/state/orders.rs:47.
- A period that a restore under 516b27e orphaned is not taken over at the upgrade. The first new manifest lacks it, and archive.md then allows deleting the old manifests. Read. See archive/src/upkeep.rs, `list`.

Not tried: the systemd units, real concentrators under load, the master keys, `readings_bytes` and `history_bytes`, deletion of windows by age, and five coordinators.

## Clients, at 46b6a1d

- A direct device and a bundled twin were both acked for five slots around a gateway's pause. Probably `twins-acked-not-saved-after-gateway-pause`. Seen once. See `gateway/src/gateway/copy.rs:82`.
- `export commands` checks a gap's first window and whole minutes only. So it can exit 0 with up to 2 minutes of devices heard, where the docs allow one. Read. See `export/src/commands.rs:67-68`.

## Fixes of answers, at 1c4a909

- `node remove --force` of a controller, with SIGTERM right after it, leaves 200 ms of gap in the command log. Twice in one run. None when the stop came 2 s later. See recall.rs, `tick`.
- A node that is first heard with a newer roster, or after a long absence, puts all history in doubt, so final windows turn `stale` for a moment. Read. See headcount.rs, `on_roster`.
- A dead coordinator's last "ready" opens the count again from that old time while another one restarts. Read. See headcount.rs, `on_report`.

Not tried: history files of 516b27e under the new format, TLS, the console in a browser, and a full list of revocations.

## Fixes of gateways, at 1c4a909

- No acks for 60 s after a plain blackout, at a load average of over 120. Seen once, without logs. 135 further blackouts passed. It may be the harness.

## Fixes of coordinators, at 1e77906


Not tried: whole-disk snapshots, partitions, and nodes that run on through a restore.

## The latest fixes, at 8787526

- Coordinators restored 8 s before the rest, and no device heard: every feeder has `no_copy` though all gateways run, and region windows give 503. It ends when a device is heard. `no_copy` twice, 503 once. See coordinator/src/history/gateways.rs, perhaps.
- Windows and exports may be cut at a tentative time as pages are. A guess. See aggregator/src/http, uses of `view.time`.
