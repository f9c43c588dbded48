# Outside checks of 0.6: saved readings

The checks were made from the manual, by someone who had written none of the code. All ran on real processes, once each, on a crowded machine. None judges speed.
The promise: each acked reading counts once, under its own device, or lies in a named loss. Nothing stays wedged once a fault has ended, and a gateway or a site on empty disks rejoins unasked.

## Finds

| Find | State |
|---|---|
| [A refused gateway's readings reach an export, under another device](bugs/refused-gateway-serves-export.md) | Fixed |
| [A restore in the middle of a roll frees a seat](bugs/restore-in-roll-frees-seat.md) | Fixed |
| [A restore undoes a revocation that no surviving gateway has saved](bugs/unsaved-revocation-is-undone.md) | Fixed |
| [Disks that are mounted late after a restore are refused](bugs/late-mount-after-restore-is-refused.md) | Fixed |

Three of them came from asking where "two gateways had the roster of each acked reading" is false. No random scenario found any.

## The plans of `audit/outsider`

Each had 510 devices of the check and 600 of the simulator. Every check that a plan tried held, and every doctored record was caught. `on-time` was tried in only three. All ran before the two fixes.

| Plan | Seed | Build | Faults | Acked readings |
|---|---|---|---|---|
| `restores` | 63211 | 020ffeab | 3 | 240,966 |
| `archive` | 63212 | 020ffeab | 6 | 220,555 |
| `old-roster` | 63213 | 020ffeab | 3 | 134,341 |
| `away` | 63214 | 020ffeab | 5 | 776,125 |
| `coordinators` | 63215 | 020ffeab | 4 | 137,616 |
| `roster` | 63216 | 020ffeab | 21 | 385,169 |
| `final` | 63217 | 020ffeab | 24 | 543,184 |
| `away`, [mended](changed-tests/0.6-outsider.md) | 63218 | 73527bb7 | 6 | 1,023,431 |
| `missed-restores` | 63219 | 73527bb7 | 5 | 467,106 |
| `sites` | 63220 | 73527bb7 | 15 | 382,687 |

The faults include each plan's calm start. Runs with the seeds 63201 to 63203 count for nothing: their binary was from before the roster's recovery.

## Scenarios

Each had 12 to 20 devices, and 2,000 to 12,000 acked readings. A device's power named it, so a reading under another device showed. The acks were held against the export and the feeders' windows,
once at the end and again after a power cut of 35 minutes had sealed everything. Most had enrolments, new feeders, moves and revocations before and after the fault.

| Scenario | Result |
|---|---|
| Two restores in a row, the second from the older backup | Whole |
| A restore with two gateways absent, a power cut and a second restore during the wait, and a forced `resume` | Whole |
| A restore with all gateways absent, and both aggregators on new folders. `status` gave the reason without an API | Whole |
| A restore with one gateway absent and one emptied | Whole, and `stale` until sealed |
| A restore with all gateways emptied, without and with an archive | Every missing reading was in a named loss. `status` lists that loss twice |
| A restore after every gateway and aggregator had got a new folder | Whole |
| A restore after two gateways were added and two removed | Whole |
| Crashes 0.05, 0.2, 0.4 and 0.8 s into an enrolment, each with a restore | Whole. The three that had said `Done` were kept |
| The coordinators' logs put back in place, without the `touch` | Noticed, and whole |
| Only an absent gateway had the last enrolment. It returned, was refused, and was emptied | Whole. Exports needed `--allow-missing` meanwhile |
| Each of three sites returned in new folders, the last in a power cut | Rejoined unasked, and whole |
| Both gateways on given-up folders, beside a coordinator that was cut off, or had missed the change and started first | Whole. In the second, no device got an ack |
| A roll from 0.5.1 with an archive and enrolments throughout, then a restore of the backup of 0.5.1 | Whole |
| 0.6 restores a backup and folders of 0.5.1, and the enrolments are repeated | All readings there, and `stale` for good, as the manual says |
| 0.5.1 has restored, with and without repeating the enrolments, and is upgraded | Its marks stayed, and its reserved seat was still refused |
| 0.6 rebuilds from an archive of 0.5.1, and is then restored | Played twice. The archived readings were there, and the rest in a named loss. In the second run, whose judge was stricter, 60 windows of the lost time were not listed at all after the power cut. That was not traced |
| Seven random steps of enrolments, backups, restores, new folders, lost sites and power cuts. Seeds 6301 to 6309 | Whole. 6305 and 6307 were interrupted once, without a failure, and played again |

A restore with both gateways on the old folders under their mounts went four ways:

| Then | Result |
|---|---|
| The disks are mounted, and nothing was enrolled | All readings came back. The `possible` loss stayed |
| They are mounted, and devices were enrolled | [Refused](bugs/late-mount-after-restore-is-refused.md) |
| They are never mounted | 1,513 readings were missing and `stale`, and in a named loss once sealed |
| The restore is repeated on the real disks, with `use-this-disk` | The roster came back. The 660 readings acked in between were in no loss until they were sealed, and **36 short windows were not `stale` until then.** The export refused. This is what [restore-undoes-folder-commit](bugs/restore-undoes-folder-commit.md) leaves |

## Not tried

Large rosters, real load during a restore, full or damaged disks during a recovery, a tentative clock at a restore, the way back to 0.5.1, `audit/roll`, and the plans `horizon`, `late-holder`, `unreadable` and `dead-disks`.
