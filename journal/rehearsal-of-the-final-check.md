# A rehearsal of the final check

Someone who wrote none of the product's code played these on real processes, once each. [A second reading](changed-tests/0.6-late-speed-verdict.md) covers the changes to the rig and the tests.

**No acked reading was lost or counted twice.** Two wrong answers were found: an old false activation, and stale windows of the new follower.

**Nothing here shows that control is on time.** The machine was an AMD EPYC (Zen 4) with a load of 80 to 480 on 32 cores. Its host withheld 10 to 41% of the time of the four cores that these runs had to themselves.
So most runs were void, and only their verdicts on safety count.

## One command

The checks that CI leaves out had five commands, none of which could resume, and took seven hours in turn. So they were last played in full on 0.5.
Now [`audit/run`](../docs/internals/testing.md#before-a-release) plays all 233 parts side by side, and keeps every run's result in a file that only grows.

| On 32 idle cores, by the parts' estimates and not by a run | Minutes |
|---|---|
| Everything: 1,870 minutes of one core | 61 |
| Without `long`, the large drills, the cases of speed and the planted bugs | 33 |

| Decision | Why |
|---|---|
| A failed part is never played again in its folder. A void one can be, and both runs stay in the table | No run may be repeated until it passes |
| A plan of the outside check is void if it could not time commands | It used to pass, with `on-time` marked `untried` among 20 other such lines |
| A drill that never starts because its simulator is late is void | The drill exits 1, but it has judged nothing |
| The folder keeps a copy of the binary, and refuses another | A build during the hour would mix two programs' results |
| A plan gets four cores | **A wrong guess:** its page said two. On two it took twice its time, and the five runs were ended unjudged |

What had rotted: the outside check's SeaweedFS shared the machine's temporary folder, and its plan `backlogs` silenced an eighth of a feeder, not most of it. The audit's page said that old firmware must get no ack after an upgrade, where the script demands the opposite.

## New checks

In every plan of the outside check, two followers now run beside the cluster, and are killed every 0 to 60 s. Their rows must equal the devices' own record.
Its readers also use `export --device`. The new plan `open-files` kills `export --final` while gateways and aggregators die, and then checks the files and each device's energy. These are P131 to P137 of [the promises](../audit/outsider/promises.md).

## Finds

| Find | State |
|---|---|
| [Late votes that stall keep an ended activation](bugs/late-votes-keep-ended-activation.md) for up to 453 ms. Three drills were not safe for that. It was first put down to the crowded machine | Fixed, with a test of the model. No drill has been played on the fix |
| A follower of windows never delivered 93 windows again that had stopped being `stale` without gaining a reading. Found by `late-holder` | Fixed. The plan passed on 092744e8 |
| An old copy of a follower's cursor replaced newer files with other rows | Fixed: it is refused |
| With two of three gateways dead and no device running, `export --final --allow-missing` wrote nothing, and exited 2 after 87 s | Fixed, with a case. The finder has not played the fix |
| `export readings` of 0.5.1 fails on a feeder with a device that has no frequency: "a block's contents contradict each other" | It fails loudly. Analysts must upgrade first |
| A charger whose dates have no zone gives no readings, and the log says only "premature end of input" | Fixed: such a date is UTC. The finder has not played the fix |

## What was played

All plans had seed 1. "Held" means that every check held but `on-time`, which was not judged. Debug builds had 500 background devices, not 2,500.

| Build | Part | Verdict |
|---|---|---|
| 71e34d18, optimised | Plans `archive`, `backlogs`, `blips`, `controllers`, `coordinators`, `dispatch`, `handovers`, `limits`, `newcomers`, `orders`, `retention`, `twins` | Held |
| | Plan `batched-limits` | **Failed** `on-time` alone, with a p99 of 117 ms while 10% was withheld |
| | `clients/up` | **Failed** on two crowded cores, where devices reverted. Passed on four of its own |
| | `clients/owners` | **Failed** to start on two crowded cores. Not played again |
| | `field/both-gone`, `field/clock-jump` | Passed |
| | `field/` `empty-voter`, `full-disk`, `move-while-unacked`, `resend-after-restart`, `two-gone-restart`, and seeds 9102 to 9105 | Void and safe |
| | `field/restore-slow`, seed 9101 | Void: the simulator was too late to start |
| | Seed 9106 | **Not safe:** the false activation |
| | `own-readings-archived` | Void and safe once, and once **not safe** for the same |
| | `audit/upgrade` from 0.5.1, with an archive | Passed: 2,686,070 readings and 60,450 windows |
| | `audit/roll` from 0.5.1, with 12,000 devices | Void and safe. No order of 445 was refused. Devices reverted while the simulator was 0.7 s late |
| The follower before 058a93c0, debug | Plans `archive`, `final`, `quick`, `restores`, `retention`, `twins` | Held. Its p99 from ack to file was 2.7 to 2.8 s |
| | Plan `twins`, an earlier build | **Ended** unjudged after 240 s. The status had not been well for 75 s, which two later runs did not show. Not traced |
| | Plan `late-holder` | **Failed** `revised`: the find above |
| The open files before bec88ecd, debug | Plan `open-files` | Held, but for the followers, which that build lacked |
| d11faa95 with two later commits of the simulator, optimised | Plan `coordinators` | Held |
| | Seeds 9102 and 9104; 9101; 9103 | Void and safe; too late to start; **not safe,** by the false activation |
| a00cd6f0 and a build of the follower, debug, under a load of 400 | Plans `coordinators`, `late-holder`, `open-files` | **Failed** `settles` before any fault. The check's own devices were starved, and covered under 30%. Two further plans were ended unjudged |
| a00cd6f0, debug | `audit/upgrade`, without an archive | **Failed.** Nothing had changed after the upgrade. After the last power cut the coordinators took 66 s to replay their log, and the cluster was not well within 90 s. The load was about 200. Not traced |
| 092744e8, debug | Plans `late-holder`, `open-files` | Held |
| | `audit/roll` from 0.5.1, with 3,600 devices | **Failed,** though safe: 57 of 105 orders were refused, three aggregators' stops took over 10 s, and the windows could not be read back. Nine debug nodes shared two crowded cores, of which an aggregator got a tenth. Another such run was ended unjudged |
| | `audit/upgrade` from 0.5.1, after one minute in place of 13 | Passed: 510,320 readings |
| de57bac0, debug | Plans `batches`, `moves`, `quick` | Held |
| | Plan `old-roster` | **Failed** `marks`: 11 answers were `stale` for a `handover` while feeders moved back, the first 3.2 s after a cut had ended, where 3 s are allowed. That errs on the safe side, as in [the last check](checks-of-the-speed-work.md). Not traced |
| | Plan `sites` | Ended unjudged after 240 s, which was all the time that its cores were lent for |
| | **An easier roll** from 0.5.1, on four cores of its own: one round, 2,400 devices and 12 feeders | Void by 2.5 ms of lag, and safe, live and on time. No order of 163 was refused |

## As a user, from the manual alone

| Part | Tried | Verdict |
|---|---|---|
| `export --follow` | Shares, a pipe with a slow reader, a full disk, a revoked token, a restart of the cluster, a cursor that is damaged, old or another cluster's, and 20 wrong command lines | Equal to an export, row for row. Each refusal was clear |
| `export --final`, `--device`, `energy` | A folder and SeaweedFS, a full disk and a full `TMPDIR`, a wrong key, deleted manifests, new feeders | Right, but for the find above |
| Slow devices | Six MQTT batteries with 1 s meters, five without a frequency: a dispatch, a setpoint, a stop, five nodes killed, every export | Right. No battery was released in a failover |
| OCPP | Twelve chargers that differ in units, phases, dates and connectors, one of which sends junk. The agent was ended, killed and frozen | Right, but for the find above. Each limit ended by itself |

## Not played

- Any build after de57bac0, and any optimised build with the gateway's new live path.
- The plans `away`, `cuts`, `dead-disks`, `horizon`, `keys`, `long`, `missed-restores`, `mixed`, `resting`, `rolling`, `roster`, `sites`, `split` and `unreadable`.
- All 122 drills of `audit/scenarios`, the 10 large ones, and 20 of the 28 in `drills/field`.
- The cases that judge speed, and `planted/run`. So `audit/run` has never played those two kinds of part to a verdict, nor the roll and the upgrade, which were started by hand.
- A roll with busy gateways. Theirs were at most 14% busy.
- Containers beyond making the image and the objects from the manual, which worked. IEC 104 for a region without a frequency.
