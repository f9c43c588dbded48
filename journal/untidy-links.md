# Untidy links, real marks, and punctual hellos

All figures are from 6 cores of a shared Xeon (model 207), whose other cores were compiling. One build's cost varies by a fifth within minutes there.

## The problem

One duplicate frame in a thousand took a step's p99 with 4 million devices on a Zen 5 from 63 ms to 138 and 146, and voided the drill with a lag of 67 and 88 ms. The cause was the simulator's.
[Stamps](stamps.md) give a device its commands in the order of their fan-outs, and each once. So a scenario with `duplicate` or `reorder` put every command on the real clock, and gave every frame three draws in a cold function.

In a small storm on the old build, `deliver_commands`, `catch_up` and the cold draws took 209 of the simulator's 1,768 thousandths of a core.

## Options

| Option | Verdict |
|---|---|
| A countdown to the next frame that is hit | Not built. It needs a count and a branch for every frame, and can't be drawn in [columns](fan-outs-in-columns.md) |
| Let second copies wait for stamps too, and sort each device's commands by arrival | Not built. Every visit would pay for the sorting |
| **One draw, and the real clock only for the copies that are hit** | Built |

The 32 bits that decided a frame's loss now decide whether it has any mishap: loss, a second copy, or a hold. A cold function works out which. A first copy that isn't held waits for its stamp as on tidy links.
A second copy or a held one is delivered on the real clock, after its device has caught up. So the device's own fence refuses it, as before. Acks and readings needed no change: only those that overtake leave the mailbox.

The real clock stays, for voters, direct devices, `hold` and islands.

| 600,000 devices with one duplicate in a thousand, in turns, two seeds | Before | After |
|---|---|---|
| Verdict | Void and late, twice | Pass, twice |
| A step's p99, ms | 143, 134 | 65, 63 |
| The simulator's lag at p99, ms | 89, 77 | 2.1, 2.1 |
| The simulator's ns a reading | 611, 600 | 450, 468 |

The second build also has the two changes below, which only cost time.

Only small fleets were played here. `drills/duplicates.toml` has the full size.

**A slip that was kept.** Since "Take a round's samples in three short loops…", untidy links deliver *every* frame one tick of 0.5 ms later than drawn. That looks like an accident. Removing it would make such drills 1 ms kinder, so it is now stated in the manual and in `Trips::later`.

## The real rule for repeats

The simulated concentrator marked a flood's bursts without the rule, and never marked a retry or a duplicate. So a flood need not reach a gateway at all, and retries had a priority that real ones lack.
Now every single reading meets `Newest`, the real concentrator's rule, and `clears_marks` has the network remove the mark. Repeats still travel in bundles of their own then, as real ones would.

A frame for the inflow meets the rule when it is sent, as of its arrival, since a link keeps its order. A held frame and a replay that overtakes it may therefore swap their marks.

| Where the 32 bytes for each link lie | Drawing a reading's trip, thousandths of a core with 600,000 devices |
|---|---|
| No rule | 13 |
| In the concentrator, and the rule as a call | 42 |
| **On the line, which grew to 64 bytes** | 27, in a run in which other functions were a tenth dearer than in the first |

So the rule costs about 4 ns a reading. Running it only for links that flood would have been free, and would have left retries unmarked.

## Fast devices that stop being quiet

A sweep takes a napping device's samples up to 96 ms late, and a device at 50 ms then has further ones overdue. It napped through those even if it was no longer quiet, and so on from sweep to sweep. Its hellos and direct retries left up to 72 ms late.
The lag counted the hellos, but not the direct readings.

Such a device now takes all of its overdue samples before its sweep ends. They lie within the time for which it had promised to be quiet. It then gets an alarm, so its frames leave on time. A direct reading that is still late, because of something heard in a nap, counts in the lag.

## Tests

They are in `rig/simulator/src/shard/link_tests.rs`. Each failed when its part was broken.

| Test | Broken by |
|---|---|
| With a tenth of the commands doubled and a tenth held, fences refuse the same ones at the same times as on the real clock, and the record is the same | Letting held copies wait for stamps |
| Of each reading's copies in a flood, exactly one comes unmarked | Marking all of a burst |
| Fast devices that have napped greet when devices on the real clock do | Leaving their overdue samples to the next sweep |

**A wrong guess:** that a sample and a command of the same microsecond come in the same order both ways. On the real clock the sample is first, and with stamps the command. Both are right, and it shows only where that sample overrules the command.
