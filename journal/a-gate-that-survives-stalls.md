# A gate that survives stalls

## The problem

CI failed twice in a row on one of its 487 cases, each time another, while the shared host stalled the machine for 0.3 s or more. The stage took 27 minutes on 16 cores.
The rule is that a test which gates CI judges no speed. But 82 cases were marked as resting on real time, and gated all the same: the mark only turned `WRONG` into `VOID`, which fails too.

## Options

| Option | Verdict |
|---|---|
| Play a void or wrong case again | No. It would hide races |
| Let `VOID` pass | No. A void run is no pass, and unmarked cases failed too |
| Move the cases that had failed | No. Each run had found new ones |
| Move every case that rests on real time to `audit/run`, and let the others poll | **Chosen.** [The criterion](../audit/cases/README.md#adding-a-case), and [each case that moved or changed](changed-tests/0.6-timed-cases.md) |

CI now plays 328 cases, and `audit/run` 160 more in four parts. The runner calls a case of CI `BROKEN` if it asks a trace how long something lasted.

## Finding the unmarked ones

`--stall-s` stops all processes of a case every 5 to 15 s, and leaves alone those that the case has paused itself.
The runs had a release build and 10 cores of an AMD EPYC, which compilers shared. The host withheld under 1% in the few samples taken.

| Stalls | Cases | At once | Failed | What they were |
|---|---|---|---|---|
| 0.3 to 0.6 s | 387 without the mark | 24 to 26 | 7 | Six rest on real time. One took a single look at the power |
| 0.75 to 1.5 s, at a load of up to 530 | 342, after the first marking | 30 | 17 | Four rest on real time. Most others took a single look, or one refusal for final |
| 0.75 to 1.5 s | The 48 in the mended files | 20 | 1 | The mend polled, and then looked once more. A stall fell between the two |
| 0.3 to 0.6 s | 335, after the mends | 20 | 5 | All within 23 s, while the cores were starved. Each judges the power at a set time, so all 20 of that kind were moved |

In that last run none of the 315 cases that still gate failed. It left out the 12 Rust tests and `final-without-new-feeder`, which passed the first run.
`rollback-lifts-stop` and `dropped-switch-is-offered-again` each had no verdict once under the long stalls, in steps that were not mended.

**No failure was traced to a loss or a wrong answer of the product.** These looked like one:

| Case | What happened |
|---|---|
| `restart-taken-for-restore` | The cluster started stopped. Nodes vouch for a coordinator only if they have run without a pause, so that is by design |
| `silent-unit-drops-neighbour` | A battery was released for 10 s. Its meter takes 2 s, a stall added 0.6 s, and the agent allows 2.5 s |
| `full-disk-trims-only-copy-in-its-site` | 324 readings were "lacking", which fits one device's page being `stale` just after a stall. Both sealed copies were on disk, and all 40 devices' pages could be read from them. The acks had not been kept, so this is not proved. The case passed both later runs |
| `small-readings-bytes-deletes-early` | Readings were deleted, since the starved case had saved 58 s against a limit of 60 |

**Wrong guess:** that a median over 5 s makes a verdict on power safe. It survives a stall, but not half a minute of starved cores, in which leases move every second and the fleet gives nothing.

## Time

| | Before | Now |
|---|---|---|
| Cases at once on 16 cores | 16 | 20. A case takes a third of a core |
| The stage | 27 minutes | About 14, **by estimate:** 315 cases took 13,237 s together, and `final-without-new-feeder` takes 13 minutes by itself |
| One of the four timed parts | | 40 cases passed in 462 s on four cores, 62% busy, with 1.4% withheld |

## Left

- A stall of over 2 s, or long starvation, can still fail a case of CI. So can a disk with under a twentieth free, since gateways then take no copies.
- The control of `repeated-rotation-ends-control` is `BROKEN`: `rotate` now refuses a step that the control expects to pass. CI plays no controls. The 43 other controls of mended cases that were played were right.
