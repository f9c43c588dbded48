# One budget, and placement by live load

## The problem

`storm` failed three times of three, and [drained after 16 to 19 s](0.5-against-0.4.md#why-the-storm-drains-slowly). The credit steered a gateway with a backlog to 88% busy. At 70% load that
left 12 of the 30 spare points unused. And placement went by the same figure, so it could not tell a backlog from a gateway that was full, and left a returned one idle.

**The small fix was tried first,** at 45588288: a least credit of 1, and evening out whatever the owner's pace. `storm`, alternately on 32 idle cores:

| | Drained after, s | Ack p99, s | Million readings a CPU-second | Passed |
|---|---|---|---|---|
| Before | 19.2, 16.1, 18.7 | 19.5, 18.6, 23.6 | 1.14, 1.14, 1.09 | 0 of 3 |
| With both | 12.3, 12.2, 10.8 | 17.2, 15.9, 13.3 | 1.21, 1.22, 1.32 | 1 of 3 |

It was not kept. A credit of 1 doubles the load of a saturated gateway, which is how 0.4 collapsed.

## The budget

| Option | Verdict |
|---|---|
| Only the credit, steered higher | Devices hear of it after half a second, and a flood ignores it |
| Shed a class once datagrams have queued for so long | Not built. An old reading is cheap to take and dear to commit, so the queue shows the debt only when it is 400 ms deep |
| Queue the backlog in memory, for idle moments | Not built. The same debt, and a copy of every frame |
| **A bucket that fills with the measured spare capacity** | It acts at once, and the credit only has to follow it |

Once the gateway sheds exactly, the quota for each seat has no job left, and devices can [save their credit up](../docs/protocol.md) for batches.

## Each change's gain

In the [simulation](simulated-overload.md), seed 1, one run each. Seconds until live readings are acked again, and until the backlog has gone. Each row has all changes above it.

| Change | Pause, 45% | Pause, 70% | One of 4 dies, 64% | Restart, 45% | Restart of 6, 70% |
|---|---|---|---|---|---|
| Before | 2.0, 15.0 | 2.6, 44.2 | 27 to 47, 46 | 5.6, 11.8 | Never |
| The bucket, placement by load, and feeders that go home | 0.2, 12.4 | 0.2, over 43 | 1.4, 12.2 | 1.2, 5.0 | 5.0, over 18 |
| The first reading of a slot is no longer counted, and so charged, twice | 0.2, 12.0 | 1.0, 42.0 | 1.4, 13.2 | 1.6, 5.0 | 4.8, 16.0 |
| Acks that repeat, and saved-up credit | 0.2, 10.2 | 0.6, 29.0 | 2.2, 11.8 | 1.4, 4.6 | 5.0, 15.8 |
| The fixes below | | 0.4, 28.0 | 2.2, 11.6 | 1.2, 5.8 | 8.2, 15.6 |
| The target | 3, 13.3 | 3, 32.5 | 3, 5.8 | 3, 3.8 | 3, 6.2 |

The three parts of the first change were not measured apart. At eleven times their capacity, the simulated gateways ack 94% of it.

**Why a loss still drains too slowly.** In units of a live reading, a trace of that row has 1,300 of backlog, 630 of routes, 400 of fetching, 250 of duplicates, and by my estimate 480 of reading the log.
The heirs have 540 a second to spare. So even perfectly shared it takes over 6 s, where the oracle counts only the backlog. And a feeder is 6% of a simulated gateway, so one heir is left at 89%.

## Placement

**Feeders go home.** Refilling a returned gateway by evening out took 17 s at 30% load, through two rests of 10 s, and gave it feeders whose readings it lacked. Now it takes 4 s.
This replaced the redirection of copies that had only begun.

**Joins.** Devices that can't read acks join for ever, and 2% of them had one gateway after another taken for mute. The joins at a change of owner now become the feeder's usual level. That alone
did not stop twins on feeders of 25 devices from moving them, since one join there is 8%. So mute now also needs three quarters of the devices, and a single feeder's move more than two.

**Stalls.** A gateway that comes back from a short silence gets twice that patience. One that has never stalled fails over as quickly as before.

## What real processes showed, and the simulation had not

The first version passed the simulation's gates. One run each, on 32 cores:

| Drill | Outcome |
|---|---|
| A pause at 51%, and a loss at 59% | Passed. Live after 0.2 and 1.2 s, drained after 25.5 and 3.6 s |
| Restarts at 52% | Ack p99 0.59 s, but not live. A smaller run showed needlessly stale answers |
| `heatwave` | Void, and live. Ack p99 8.7 s, and 39 s on one copy |
| `storm` | Void, and **collapsed**: an heir accepted 0.26 million readings a second, against 1.5 in calm |
| `nordlicht load`, 2.5 million devices on about a third of a core | **Collapsed:** 0.2 to 0.5 million acked a second, against at least 1.25 |

- I had put overdue commits strictly before the socket. Much of a commit's cost is for each seat, so a starved gateway committed next to nothing, all the time. Only full commits come first now.
- A gateway that was always busy always woke its helper threads, and waited for them, even when it had no core itself. I suspect that in the storm, but had no profile of it.
- One round of repair in 200 ms was too little, and so was [one in 50 ms](#repair-cant-go-last), probably.
- A feeder that went home was swapped 250 ms after its copy agreed. Aggregators still had the former pair open, and doubted every window. The swap waits now, and the restart at 70% got 3 s worse in the same step.
  It is a timer where the aggregators should say so themselves.
- When sampling ended, the measure for joins decayed to nothing, and a trickle had every gateway taken for deaf.

The profile of the last row has 28% in `Headrooms::load`, which walks every seat ten times a second, and 18% in fresh pages. The simulation has no cost for each seat, and should get one.

## Repair can't go last

With repair behind the backlog, `storm` was on one copy for 45 to 51 s, against 5 to 14 before the budget. A duplicate is acked only once both gateways have it, so
devices probably kept resending, and kept the bucket empty. [The first try](simulated-overload.md#what-failed) had found just that, and I had wrongly put it down to dear duplicates. Fetching now pays
from the bucket, and never waits for it. In the same step the bucket was halved, and thin commits wait only after 500 ms of queueing: the simulated pause had slipped to 3.8 s, and is back at 0.6.

## The last runs miss the targets

One run each, of the commit "Fetch a copy's readings ahead of the backlog", before the intake got cheaper. The host withheld 635 CPU-seconds from `storm`, 231 from the five
drills of `drills/overload`, which ran two or three at a time, and 8 from `heatwave`. All that were judged were safe.

| Drill | Load | Live again, s | Drained, s | Loop p99, ms | Also |
|---|---|---|---|---|---|
| `loss` | 79% | 1.3 | 7.4 | 65 | |
| `flood` | 70% | 0.1 | Never | 76 | 56% of the calm rate was acked. One reading never was |
| `two-floods` | 69% | 8.4 | 23.8 | 66 | 75% of the calm rate |
| `pause` | 70% | 38.6 | Never | 62 | Void. One reading was never acked |
| `restarts` | 69% | Never | 28.2 | 62 | 16,939 needlessly stale answers |
| `heatwave` | | 0.3 | Never | 114 | Void by far. 1,369 readings unacked, and 57 s on one copy |
| `storm` | | | | | It never became steady, with saturated gateways that accepted a third of their readings |

No gateway grew by more than 413 MB. Leads, none of them traced:

- Three gateways on one core each count their wait for it as work, and each other's rests as spare time. An earlier trace of `pause` swings between 45% and 100% busy.
- In `heatwave` the heir of a slow disk accepted 1.9 to 3 million readings a second while it made new copies, against 3.9 before. Uniting spans that overlap a backlog is the suspect.
- Its gateways were idle for the last 10 s with readings still unacked, and feeders moving. That is no lack of time.
