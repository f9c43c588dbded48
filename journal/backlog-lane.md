# A lane for backlogs, in place of a budget

## The problem

A gateway at 70% load took 48 to 56 s to drain a pause of 10 s, and acked live readings late all that time. [The budget](one-budget.md) gave every device a small credit at once.
So each commit added 17 readings to each of many planes, and encoded, compared and published all those windows again: 30,000 planes a second, against 3,400 in calm.
An old reading then cost 1.9 live ones or more, while the budget took it for 0.75. It overspent, shed twice what it took, and reported loads that swung from 0.4 to 1. Those moved feeders.

**The limit.** An old reading shares its frame, its tag and its ack with 15 others. What is left for each is its bit, its print, its encoding, and the copy's work: about a quarter of a live reading.
At 70% load, the spare 30% then take 1.7 old readings for each live one, and a pause of 10 s drains in 6 s. Add 2 s until devices are acked again and the first acks of a backlog [have waited](#what-stands-in-the-way).

## Prototypes

These are release builds of a3ccbe98, with three gateways on one core of a Xeon. Each row is one run of a pause of 10 s.

| | Load | Old against live | Live again, s | Drained, s | Owners moved |
|---|---|---|---|---|---|
| The budget | 67% | 1.9 | 41 | 48 | 9 |
| Only a cheaper loop for batches | 64% | 2.3 | 43 | 51 | 17 |
| Only turns, and work in place of rests | 59% | 0.75 | 0.8 | 15.1 | 0 |
| Both | 70, 57, 75% | 0.35, 0.96, 0.41 | 0.3, 11.6, 3.1 | 11.4, 16.4, 17.0 | 0 |

So the order gives most, and the loop halves what is left. They kept the budget for single retries and repairs, and had three gaps.

## The design

- **Old readings wait in their feeder's queue,** batches and single retries alike. The thread takes them where it would otherwise rest, in steps of a millisecond.
- **Feeders take turns.** In a turn every device sends the same 16 windows in each commit, so planes are full. A device takes a reading for lost once a later one is acked.
  So a commit that leaves anything in the queue gives no credit, and that ends the turn. A thread that has just rested leaves nothing, so its turns go on.
- **Turns are granted** while the lane expects less than it took in the last 1.5 s. Every second one goes to the oldest backlog.
- **The load is the time of urgent work,** read off the clock. The bucket, the weights, the credit's steering, each feeder's ration of classes and each seat's debts are gone.

| Gap of the prototype | Now | Not built |
|---|---|---|
| A lone device had a credit of 2 | One full batch earns its feeder a turn. The credit doubles up to 32 while a commit brings under a quarter of a full turn | A credit for each seat: a branch in the loop that drafts every ack |
| A credit of 32 made a concentrator send nine times its bytes | A credit of 8, so 3.5 times. The old steering went up to 40, or 12 times | A credit of 4 has only half of the seats send in a commit, so planes are half full |
| Forged batches filled a queue, since they waited unopened | A frame is opened as it comes, which is one tag for 16 readings. Each seat has its own share of the queue | Checking the tag later: no rule can then tell whose frames to drop |

## What the simulation showed on the way

Seed 1 of the [simulated overload](simulated-overload.md), with each change added to those above. Seconds until live readings are acked again, and until the backlog has gone.

| Change | Pause, 3 at 70% | One of 3 dies, 30% | One of 3 dies, 57% | One of 4 dies, 64% |
|---|---|---|---|---|
| The lane, with a step for each feeder's turn, and one forced step in each round | 15.8, 18.0 | 1.4, 4.2 | 1.4, 5.2 | 1.4, 5.2 |
| Devices that come back get a turn unasked | 17.8, 19.6 | | | |
| Forced steps take one old reading for 32 live ones | 15.6, 18.0 | | | |
| A step has at most 100 ms of live readings, and the first turns go by the spare time | 0.2, 19.2 | 1.4, 2.6 | 1.6, 6.6 | 2.2, 7.0 |
| The first turns are for at least a quarter of the seats, and a turn without a full batch is the last | | | 1.4, 4.8 | 1.4, 5.2 |
| Due | 3, 32.7 | 3, 3.3 | 3, 5.9 | 3, 5.2 |

- **I blamed the forced steps for the late live readings, and it was the length of any step.** A simulated feeder stands for 48,000 devices, so its turn took 150 ms in one go. The acks that say "stop" were late by that,
  devices sent a second round, and the lane swung. A large feeder on a slow core would do the same.
- **A start that only follows the load is too slow for an heir.** At 90% it granted one turn at a time, while the other feeders had no credit at all.
- **A backlog that has to show itself costs a commit,** and its readings are by then old enough for their acks to be held for a second. So a commit with twice the live readings of the last begins a turn.
- **A calm credit of 2, 4 or 8 made no difference** to a rolling restart or a loss. It is 2.
- **After a common pause, one gateway was over 90% for a second and gave a feeder to another,** which had its own backlog. Now no feeder moves by choice to a gateway with a backlog.

## What real processes showed

- **After a pause, the sockets hold a second or two of readings that have grown old.** One by one they cost as much as live ones, at the worst moment. A thread that is behind now sheds them, and they come again in batches.
- **A fleet that stopped sampling with a backlog took 27 s to drain it.** Such a device sends an old reading in the place of each new one, whatever its credit. Those waited in the lane for over a second,
  so their devices heard of no turn, resent, and asked for routes. Now one of them in each commit is taken as if it were live.
- **One of four gateways on a core then stayed behind for good,** shedding 300,000 such readings a second and taking 8,000. It was late, and a late thread shed every single old reading.
  A reading from before the socket was last empty can't have grown old there, so that one is now taken all the same. Only a unit test shows this.
- **For 10 s after a pause, every seat got the acks of every commit,** since [a gap makes its link suspect](rarer-acks.md). In one run the lane took twice as much once that had ended.
  Gaps that the gateway has caused no longer count. The simulated pause gains only 0.4 s by that, and the one real run since was too noisy to tell.

## Figures

**None of these runs is a pass.** The first four were on eight shared vCPUs of a Zen 4, without LTO, and a live reading's cost there changed by up to a factor of two within a run. All four are void, with the simulator 6 to 130 ms late.
The gateways had 0.7 of one core. The last row is a release build on a Zen 3, whose host withheld 2.3 cores. No run lost or doubled a reading.

| Drill | Build | Load | Live again, s | Drained, s | Old against live | Owners moved | Unacked |
|---|---|---|---|---|---|---|---|
| A pause of 10 s | Before gaps were forgiven | 69% | 3.0 | 15.2 | 0.46, and 0.27 at the end | 0 | 0 |
| | After | 57%, while the machine slowed | 15.0, and nearly from 1 | 20.6 | 1.12 | 0 | 0 |
| `heatwave` | Before | 75% | 14.4 | 27.3 | 0.85 | 9 | 0 |
| | Before | 77% | Never | Never | 1.41 | 17 | 763,000 |
| `ages`, three runs | Before | 68, 67, 73% | 7.5, 10.4, 8.2 | 21.8, 16.4, 19.0 | | 0 | 0 |

The aims were 12.5 s and half a live reading for the pause. `loss` and `site` were not measured on real processes, nor was any drill at 85%.

In the simulation, a pause of 10 s at 70% drains in 18 s, where 32.8 s are due, and live readings are on time after 0.2 s. A feeder that was away for 594 s loses no reading, though all others come back with 10 s at the same moment.

## What stands in the way

- **The first 2 s after a pause.** Devices ask for routes and repeat their reports. While they count as unheard, the sum of a feeder's load goes seat by seat, and took 6 to 10% of a gateway's time in three profiles.
- **The first acks of a backlog are held for a second,** until the coordinators know of it. The feeder's turn waits with them.
- **A whole feeder catches up at 4 to 8 times real time,** even on an idle gateway, where the budget allowed 40. With 3,000 devices, a pause of 20 s drains in 7.4 s, and took 0.9 s. That is the price of the bound on a concentrator's traffic.
- **At 25 ms a summary can't show which reading is missing,** so devices resend saved ones, and those are compared with the log. In `heatwave` the gateways decoded up to a million readings a second for that, on the core that they shared.
  Devices that no longer sample are slowest: in one void run, four of 160,000 still held 272 readings after 30 s.
- **Gateways that share a core all take its spare time.** Each one's urgent work then waits for the others' lanes, its load reads 0.7 to 0.9, and a few percent of the live readings are late now and then. A lane on a thread of the lowest priority would end that.
- **An heir drains alone.** In the simulation, the loss of one gateway of four at 64% drains in 5.2 to 6.2 s where 5.5 are due, and a rolling restart of six at 70% in 6.6 to 8.2 s where about 4 are.
