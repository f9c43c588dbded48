# The final check of 0.6

Someone who wrote none of the product's code played `audit/run` on a release build of 53a4524b, each part once. The old release was 0.5.1 (a3ccbe98).

**No acked reading was lost or counted twice, no answer was wrong, and no deposed controller's command was applied.** But the check did not pass.
Of its 238 parts, 234 were played in 54 minutes: 171 passed, 46 were void and 17 failed. The failures are late or missed commands, needless marks, and faults of the check itself. Three open bugs are new.

The machine had 32 vCPUs of an AMD EPYC (Zen 5), and each part had cores of its own. The host withheld 1.7% of their time, and 4.7% for the worst part.
The machine was not idle throughout: for eight minutes a build at idle priority ran on all cores. † marks the runs that it touched.

| Parts | Passed | Void | Failed | Not played |
|---|---|---|---|---|
| Plans of the outside check | 32 | 0 | 3 | 0 |
| Upgrades and the roll from 0.5.1 | 2 | 0 | 1 | 0 |
| Timed cases, in four groups | 4 | 0 | 0 | 0 |
| `audit/scenarios` | 78 | 39 | 6 | 0 |
| The drill with an archive | 0 | 1 | 0 | 0 |
| Large drills | 6 | 3 | 1 | 0 |
| `drills/field` | 23 | 1 | 4 | 0 |
| Random drills | 4 | 2 | 0 | 0 |
| Clients | 2 | 0 | 0 | 0 |
| Planted bugs | 0 | 0 | 1 | 0 |
| Cases of speed or of older releases | 20 | 0 | 1 | 4 |
| **All** | 171 | 46 | 17 | 4 |

A case of a known issue passes as long as that issue is no worse.

## Every failure

Each of these runs that reached a verdict on the product was safe. None was played again.

| Part | Cores | Withheld | What failed |
|---|---|---|---|
| `scenario/giant-offline` | 2 | 0.8% | A step never reached 500 devices, after the rest of their region had gone offline. [New, and open](bugs/giant-feeder-offline-pauses-control.md) |
| `scenario/relays-few-powered` | 3 | 0.8% | One step of nine took 398 ms. [New, and open](bugs/few-powered-relay-loss-late.md) |
| `large/relays-few-powered` | 16 | 0.1% | The same step took 475 ms with 800,000 devices |
| `field/mute-relay-direct` | 2 | 1.4% | Both steps took about 150 ms, and the lag in a swing was 156 ms. Its 6,000 direct devices and all nodes shared two cores, which is the likely cause. Not traced |
| `scenario/relays-direct` | 2 | 0.4% | Three steps of ten took 103 to 109 ms, with as many direct devices on as few cores. Not traced |
| `release/roll` | 8 | 2.5% | 57 answers were `stale` for up to 4.6 s after two of twelve gateways' restarts, where 3 s are allowed. Probably [a known issue](bugs/marks-wait-for-refill.md). All 692 million readings were acked, no step took over 71 ms, and none of 555 orders was refused |
| `outsider/backlogs` | 4 | 1.1% | `marks` alone: 228 answers were `stale` for too long. [New, and open](bugs/marks-outlast-restart-of-both.md) |
| `outsider/archive`† | 4 | 2.0% | The same, for 15 answers |
| `outsider/missed-restores` | 4 | 2.2% | The same, for 2 |
| `field/resend-after-restart` | 3 | 0.3% | 6 answers were `stale` for too long, probably by the same bug |
| `field/unwitnessed-blackout` | 2 | 2.1% | 381 needless marks: [a known issue](bugs/marks-follow-unwitnessed-blackout.md) |
| `scenario/catching-up-beats` | 2 | 1.9% | The audit found two windows that were published after 1.1 s: [a known issue](bugs/window-late-between-two-aggregators.md) |
| `planted` | 6 | 1.4% | 13 of 15 bugs were caught as demanded. `no-deduplication` tripped a new assertion before the judge could see it, and `tentative-time-ends-gaps` passed its test. Both plants [were mended afterwards](judge.md), which this check did not play |
| `scenario/site-lost-direct`† | 2 | 1.8% | It never started, so it judged nothing: the simulator was over 0.5 s late with 6,000 direct devices |
| `field/restore-slow`† | 4 | 0.3% | The same, with 100,000 devices on 2,400 feeders. It didn't start in the rehearsal either |
| `scenario/many-regions` | 3 | 0.1% | The same, with 48,000 devices in 60 regions |
| `case/pause-at-70-percent` | 10 | 1.7% | No verdict, since its drill was void with a lag of 14 ms. Nothing stayed unacked, and the backlog drained in 18 s |

## Every void run

A void run is no pass, and only its verdict on safety counts. A number is the simulator's lag at p99 in ms, where 5 are allowed. Names without a folder are in `audit/scenarios`.

| Verdict | Runs | Parts |
|---|---|---|
| Safe, live, on time | 33 | `all-dark` 47, `archived/own-readings-archived` 16, `boot-spare-relays`† 7, `dark-brief`† 38, `dark-clock-undone`† 18, `dark-devices-first`† 25, `dark-forward-for-good` 40, `dark-leap-forward`† 6, `dark-long-waiters`† 8, `dark-one-clock` 13, `dark-one-feeder-on`† 22, `dark-survivors`† 33, `dark-twice-back` 67, `deep-backlog` 12, `double-blackout` 107, `field/clocks-set-back` 7, `large/backlog-amid-cuts`† 29, `large/backlog-amid-deaths`† 99, `leap-then-dark`† 40, `long-dark-gone-repaired` 61, `long-dark-gone` 25, `long-dark-moved` 98, `long-dark-old` 87, `messy-links`† 7, `owners-after-dark`† 17, `quiet-coarse-meters`† 5, `random/9101` 20, `random/9103` 24, `relays-no-concentrators`† 13, `site-flaps`† 6, `site-lost-after-dark`† 69, `sites-in-turn` 14, `supplement-torn-disk` 190 |
| Safe, live, not on time | 9 | `dark-all-forward` 38, `late-holder` 762, `owners-full-disk`† 15, `owners-site-lost`† 50, `owners-site-split` 90, `site-paused`† 16, `supplement-old-disk` 23, `third-copy-dropped` 202, `waves`† 25 |
| Safe, not live, not on time | 2 | `large/relays-no-controller-left` 1792, `readdress-one-relay` 160 |
| Safe, live, on time, but the audit found `samples_on_schedule` broken | 1 | `substations` 870 |
| Safe, not live, on time | 1 | `island-faults`† 1133 |

In `large/relays-no-controller-left` the judge counted 351,192 needless reversions, while its 16 cores were only 26% busy. Why its simulator ran late was not traced, so the product may have had a part in it.

## Not played

- These parts, for lack of time: `case/site-split-quarter`, `case/site-split`, `case/direct-large`, `case/way-back-undoes-rotation`. The last of them was ended unjudged when the time ran out. It had passed in the rehearsal.
- Any case with a binary of 0.5.0. The two that name it got 0.5.1 in its place. Three others need `NORDLICHT_0_5_1`, which `--old` doesn't set, so they were started again by hand.
- The image in a container runtime, since the machine has no engine.
- The roll's way back, which a new stored format rules out.

## Fitting the check into the time

| Decision | Why, and what came of it |
|---|---|
| Parts that check safety start first | By the estimates all parts take 59 minutes |
| The largest start first, by cores times minutes | By minutes alone, small parts kept the roll from its eight cores until minute 41, in a model of the schedule |
| Drills of up to 50,000 devices get three cores, not four | **Too thrifty,** as are two cores for the small ones. Drills used about half of their cores, but the simulator was late in bursts. The last full run had three or four for each. Give drills with direct devices or a past four |
| Plans keep four cores | They use a third of that, and none was void. Beside other work on the same four, all six were |

## The last rehearsal

These ran an hour earlier, on a release build of 78fcf338. Their four cores were shared with each other, on a machine with a load of 70 to 580. The host withheld 0.3 to 3.4%.

| Part | Verdict |
|---|---|
| `audit/upgrade`, with and without an archive | Passed, with 2.7 million readings each. The [replay of 66 s](rehearsal-of-the-final-check.md) in a starved debug build did not show, and stays untraced |
| `audit/roll` | Void, safe and live. None of 525 orders was refused. 17 of 40 steps were late beside compilers, and none in the final check |
| `clients/owners`, and five cases with 0.5.1 | Passed |
| Plans `old-roster`, `batched-limits`, `backlogs`, `dead-disks`, `split`, `unreadable` | Void: all held but `on-time`, which was not judged |
| `field/reconnect-storm` | Void, safe, live and on time |
| `planted/run` | Ended for lack of time, with the first 12 bugs caught |
| `deep-backlog`, a new drill for the gateways' new way with backlogs | Void and safe twice. With the simulator 12.8 s late, 640 readings stayed unacked. With 7 ms none did, and the audit found 102 needless marks |

That drill's first draft dropped all acks of two feeders. The coordinators then took their gateways for unheard and moved feeders, which gave those marks. It now drops the acks of 200 devices.

`old-roster` had failed the first rehearsal for a mark 3.2 s after a cut. This time one window was marked `handover` after 2.8 s, just as an owner was moved back.
Most such moves came 2.5 to 5 s after each cut, so a mark that they bring can fall on either side of the check's 3 s. The check was left as it is.
