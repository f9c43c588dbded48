# How the simulator and the servers share one machine

## The problem

A drill is void if the simulator is over 5 ms late at p99. With 4 million devices it never became steady, and with fewer it was void while a quarter of the cores were idle.

## What was tried

**The simulator first on every core** was the design of 0.5. After any stall it starved the gateways, and a device without acks costs it twice as much, so the stall never ended. One profile showed 6.5 of 8
cores for the simulator, and 0.7 for gateways that needed 1.3. *Rests* hid that before time 0: a shard that was 25 ms late skipped all samples for 100 ms. That left devices without acks too.

**The gateways first on every core** ("Rank gateways before the simulator, boot at a pace that fits the cores, and drop the rests") ended the collapse: 4 million became steady. But a gateway works for
milliseconds at a time, and the kernel lets a thread keep a core until a tick of 4 ms. A simulator thread that loses its core in the middle of a turn has a shard in hand, which no other thread can take.
With 2 million devices on 30 cores, its threads waited 4.5 cores' worth for a core while 14 were idle.

**Cores of its own** end that. These are one run each of a worst day with 600,000 devices on 8 vCPUs of a busy Zen 4, with one build. The simulator needed up to 3.6 cores, and the servers 3.5.

| Cores | Lag p99, ms | Loop p99, ms | Simulator, ns a reading | Servers |
|---|---|---|---|---|
| All shared, the gateways first | 29.0 | 108 | 910 | 801 |
| Four and four | 7.1 | 73 | 821 | 762 |
| The same, but gateways and aggregators may use the simulator's at niceness 15 | 8.7 | 78 | 768 | 712 |

Fewer and busier threads also sleep less often, which is why they cost less. Fleets of direct devices keep the old ranks: there the relays and the simulator need every core in turn.

**A wrong guess:** that the last row wastes nothing if the split is wrong for a fleet. It was built first ("Give a crowded simulator cores of its own, and leave the others to the servers"), with 20 cores of 32. At
full size the gateways then got 7.4 cores with 24 cores' worth waiting, while 1.7 were idle. Our reading is that a gateway wakes on a core whose simulator thread sleeps for a moment, and is then stuck behind that
thread. No trace of the scheduler was taken.

**Spare threads** lend the other way. After an edge the simulator needs half as much again for 200 ms, and gateways can wait that long. So two thirds of the servers' cores have a thread that takes only shards whose
oldest work is 1.5 ms late, for at most a third of the time with 300 ms saved up. The bound is what keeps the old collapse away.

That also showed a flaw in how threads helped each other. A shard counted as overdue by the time since its last turn, so two that fell behind on one thread, turn after turn, were seldom helped.

These are one run each of `worst-day` with 4 million devices on 32 vCPUs of a Zen 3. None passed, since the storm needed more than the machine has. The gains of the split, the spare threads and keeping the
gateways off were not measured apart.

| The simulator's cores | Gateways may use them | Spare threads | Lag p99, ms | Loop p99, ms | Gateways, ns | Simulator, ns | Cores in the storm: simulator, gateways |
|---|---|---|---|---|---|---|---|
| 20 | Yes | None | 1,754 | 175 | 297 | 745 | 19.2, 7.4 |
| 20 | Yes | A fifth of the time | Never steady | | | | |
| 20 | No | A fifth | Never steady, and the host withheld 105 s | | | | |
| **18** | **No** | **A third** | 451 | 130 | 252 | 676 | 20.6, 6.3 |

## A late simulator stayed late

Both starts that failed were stuck at 195 to 315 ms of lag, on 20 or 21 cores for a fleet that needs 12. A device that was over 200 ms late was refused the plain visit, and its full wake costs far more.
Before time 0 it then skipped whole windows, which held it just at that lag. The plain visit now takes a device until it is 1 s late, and nothing is skipped sooner before time 0 than after.

After a stall of 450 ms, the plain visit and the full wake differed by about two frames that are no readings, for 100 overloaded homes. That showed at three of eight times for the stall, and never without an
overload or with a stall of 150 ms. [late-devices.md](late-devices.md) has the cause and its mend. We first landed
the test with a time at which it passed, which was wrong. It now has the times that failed.

A stall of 800 ms still differed at three of eleven times. [simulator-storm.md](simulator-storm.md#the-bug-of-the-long-stall) has that cause and its mend.

## Boots

500,000 a second were too many for a few cores, since a device costs several times as much until it is counted and acked. They are now at most 12,500 for each of the simulator's threads, and none
while a shard is busy or its devices lack acks. Boots that had been held back used to come all at once afterwards, and now go on at the pace.

A first pace was 20,000, with three of four cores for the simulator. That left sixteen nodes one core, which the relays filled with hellos. The gateways starved, and the start collapsed as of old.

`drills/starved-gateways.toml` now starves the gateways on purpose, which the old ranks did by accident.

## Drills without faults

After [series](series.md) and [the lead](leading-a-drift.md), a recorded loss of supply was still void with 4 million devices, while a third of the machine was idle. Its fall lasts 1.5 s, which is longer than spare threads may help.
These are one run each of e0fe49bb, on 32 idle vCPUs of a Xeon (model 207).

| The simulator's cores | A spare thread saves up | The simulator's lag p99, ms | Verdict |
|---|---|---|---|
| 18 | 0.3 s | 16.7 | Void |
| 18 | 1 s | 7.7 | Void |
| **20** | 0.3 s | 2.2 | Pass |

The servers take about 6 cores there, but 11 in the storm of `real-day`, where 20 cores for the simulator had done harm. So only a drill without faults gives it 20. The servers then have fewer cores than before, so the drill is no kinder to them.
