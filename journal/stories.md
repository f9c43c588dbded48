# Stories: enrolments, restores and wrong folders under one oracle

## The problem

Most bugs that lost readings or gave wrong answers in 0.5 needed two rare things at once: a restore and an enrolment, or a late mount and a dead partner. Each had a case on real processes, which takes a minute and plays one order of events.
The simulation had neither enrolments nor restores.

## The design

A story is a list of acts, played one after the other on the same servers, disks and network as the other seeds. It takes 1 to 2 s of one core.

| Choice | Why |
|---|---|
| Acts, and not faults with fixed times | An operator's steps depend on answers: a removal is retried, and `use-this-disk` is created only for a node that waits |
| A restore puts back an earlier prefix of the modelled log, with its time mark | The coordinators' own code then notices the restore. Any backup can be restored, also one of a history that was given up |
| Time is sealed by a power cut of 12 minutes, with the wall clocks stepped | Playing those minutes would take ten times as long as the rest |
| Its own oracle, `book.rs` | The other one knows readings by seat and demands that none is lost. This one knows a reading by device and time, which is what a restore used to confuse |
| No controllers | They cost most of a step, and save nothing |

Existing seeds draw and check exactly what they did.

## What the rules gained

Seeds 0 to 99, with the operator following today's manual, and so repeating no enrolment:

| Product | Seeds that fail | First failures |
|---|---|---|
| With [no count falls](no-count-falls.md) alone | 69 | 46 wrong coverage, 18 readings without their device, 1 short window, 3 stale for good, 1 wedged by the story itself |
| And [committed folders](committed-folders.md) | 58 | 36 wrong coverage, 15 without their device, 5 short windows, 2 stale for good |
| And the saved roster | 16 | 8 short windows, 1 loss that was listed too short, 6 stale for good, 1 wedged |
| And [logs that went back](bugs/restore-undoes-folder-commit.md) | 8 | The same without the short windows |

The first row's stories differ a little from the others': they had no mounts under a running node. A story stops at its first failure, so the early rows hide later ones.

## What they found

| Find | Seeds | Outcome |
|---|---|---|
| A restore undoes the commit of a folder | 8 of 100 | [Fixed](bugs/restore-undoes-folder-commit.md) |
| A further restore forgot that a comparison was due, and showed the windows of a named shortfall as `final` | 6 of 80 with a snapshot | [Fixed](no-count-falls.md#the-rule) |
| A named loss hid a neighbour's shortfall | 1 of 500 | [Fixed](no-count-falls.md#wrong-guesses) |
| `losses` ended each loss when it was found, though its marks reach 10 s further. Readings that were lost in those seconds were marked, and in no listed loss | 2 of 600 | Fixed: the list has what is marked |
| An old copy of a lost disk withdraws that disk's loss after a restore, and no aggregator has a count from after the copy | 4 of 500 | [Impossible to notice](unwitnessed-setback.md), so that time is now [a possible loss](bugs/unwitnessed-setback.md) |
| After a second restore, `final` windows omit unacked readings that pages list, and lack the flag `late` | 446 | [Fixed](bugs/restore-hides-late-reading.md) |
| A gateway acked readings on a new folder for 300 ms, and its former folder then passed for whole, since the catalogue had the new log as empty | 709 | Fixed: any log that follows an empty replacement counts as not whole |
| An enrolment took effect after its refusal, through a retry that had crossed that refusal | 785 | [Fixed](bugs/refused-enrolment-acts.md) |
| A feeder was made 12 s before a crash with an old snapshot, so no aggregator had a count of it | 468, by the look of its log | Impossible to notice, as above |

Before the fix of seed 709, a sweep of seeds 0 to 999 had 5 failures: 446, 468, 709, 785, and 162, where a copy of a lost disk had survived under a mount point. It played 2,263 enrolments, 2,226 restores and 3,901 starts on a wrong folder.
After it, seeds 1000 to 1499 had 2. Seed 1392 is like 785. In seed 1039 a gateway is back on the backup's folder, its partner is dead, and [no memo tells](bugs/restore-undoes-folder-commit.md), so a second of readings is lost unnamed.

## With starts in any order

Old copies of lost disks are played again, and from seed 2000 on the nodes start in any order. About 600 seeds from 2000 on found these:

| Seeds | Find | Outcome |
|---|---|---|
| 2002, 2017 | An enrolment at a tentative time leaves its feeders `stale` | By design, and now allowed |
| 2228 | No loss can name a feeder whose enrolment no disk has | The lost roster's mark names that time, and now counts |
| 2290 | A further restore took a count for sound that the earlier restore had left in doubt | Fixed: no file counts as older than the restore while that comparison is due |
| 2435 | An old folder passed for whole | [Fixed](bugs/old-folder-passes-for-refilled.md) |
| 2563 | A log had just withdrawn a loss, and was gone after the restore | Fixed: what only that log had is named again |

After that, seeds 3000 to 3999 lost no reading and no revocation unnamed. One kept [a needless mark](bugs/backup-in-recovery-stays-stale.md).

## Left to try

Memos that hold each log's length, and not only its run, would show an old snapshot without the aggregators. They would have to be written every few seconds.
