# Leads that nobody has followed

Testers noted these, and had no time to show or rule them out. None has been repeated with a control. Later fixes may have ended some. Paths are under `crates/`, or under the crate that the heading suggests.

## The outside check and the known issues

- A collapse of `audit/known/drills/worst-day-eighth.toml` at aabf46c, on a crowded machine, reported 139 `wrong_totals`: one feeder had 31,932 readings counted of 31,965 acked. Nobody looked whether those windows were `stale`.

## The core, at 46b6a1d

- aggregator/src/http/readings.rs, `still = confirm(&view)`: it reuses the request's first view, so the checks after the fetch can't see a sealing, trim or deletion during it.
- aggregator/src/survival.rs, `readings_survive`: it ignores `unvouched`, unlisted files and untracked logs (P40).
- aggregator/src/history/recount.rs, `plan`: with an old catalogue it may grade a count `Final` after the feeder has moved to a gateway that it doesn't know.

## The operator's tools, at 46b6a1d

- Other entries of format 2 may replay differently. A forced removal or a wiped pair could widen a loss, since former tenures stay open. Read. Six random histories of 516b27e upgraded without a difference. See core/src/catalogue/edit.rs:316; coordinator/src/state/orders.rs:47.
- A period that a restore under 516b27e orphaned is not taken over at the upgrade. The first new manifest lacks it, and archive.md then allows deleting the old manifests. Read. See archive/src/upkeep.rs, `list`.
- After a restore, a store that lists nothing yet, such as a replica that is filling, ends the audit. Its files are taken over at a later listing, but until then pages lack those since the backup and are not `stale`. See archive/src/audit.rs, `Legacy::find`.
- The first 2 s after a rebuild were still `stale` long after, outside the named loss, so their export exits 2. Seen twice, with stepped clocks. See Counting again, in the aggregator.
- After a gateway's return or a restore, windows at the horizon's edge stay `stale` for 20 to over 30 s with two copies everywhere, so an export can exit 2. Seen three times. See the recount.
- Revocations are compared by their count, which a restore lowers. Read. See aggregator/src/access.rs:47.

Not tried: the systemd units, real concentrators under load, the master keys, `readings_bytes` and `history_bytes`, deletion of windows by age, and five coordinators.

## Clients, at 46b6a1d

- A direct device and a bundled twin were both acked for five slots around a gateway's pause. Probably `twins-acked-not-saved-after-gateway-pause`. Seen once. See `gateway/src/gateway/copy.rs:82`.
- `from` equal to `to`, inside a window, returns that window. Seen once. See `aggregator/src/http/params.rs`, `windows_of`.
- `export commands` checks a gap's first window and whole minutes only. So it can exit 0 with up to 2 minutes of devices heard, where the docs allow one. Read. See `export/src/commands.rs:67-68`.
- Megawatts that are made up later use today's feeder limits for the reserve of past windows. Read. See `aggregator/src/balancer.rs`, `make_up`.

## Fixes of answers, at 1c4a909

- After a cut of 70 minutes with a late gateway, one aggregator had 6 s at the horizon `stale` over 100 s later. Once after 18 minutes. See history/recount.rs, `begin_round`.
- `node remove --force` of a controller, with SIGTERM right after it, leaves 200 ms of gap in the command log. Twice in one run. None when the stop came 2 s later. See recall.rs, `tick`.
- A gateway that is away for longer than `windows_age_s` leaves seconds and minutes stale or short for good. Read. See history/region.rs:270.
- A node that is first heard with a newer roster, or after a long absence, puts all history in doubt, so final windows turn `stale` for a moment. Read. See headcount.rs, `on_roster`.
- A dead coordinator's last "ready" opens the count again from that old time while another one restarts. Read. See headcount.rs, `on_report`.
- An aggregator that hears no coordinator gives old `/v1/settings` with 200, also after a confirmed stop. A guess; neither read nor run. See http/, the handler of `/v1/settings`.

Not tried: history files of 516b27e under the new format, TLS, the console in a browser, and a full list of revocations.

## Fixes of gateways, at 1c4a909

- After a gateway returns or is added, a window stays `stale` for about 45 s with two copies everywhere, probably at the horizon's edge. Seen three times, and likely in three more. See aggregator/src/history/recount.rs:418.
- No acks for 60 s after a plain blackout, at a load average of over 120. Seen once, without logs. 135 further blackouts passed. It may be the harness.

## Fixes of coordinators, at 1e77906


Not tried: whole-disk snapshots, partitions, and nodes that run on through a restore.

## The latest fixes, at 8787526

- Coordinators restored 8 s before the rest, and no device heard: every feeder has `no_copy` though all gateways run, and region windows give 503. It ends when a device is heard. `no_copy` twice, 503 once. See coordinator/src/history/gateways.rs, perhaps.
- Windows and exports may be cut at a tentative time as pages are. A guess. See aggregator/src/http, uses of `view.time`.
