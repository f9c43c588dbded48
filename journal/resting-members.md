# Members that rest

## The problem

Twelve regions sent 300,000 votes a second, each a datagram, and nearly all said that nothing had changed. They were about three fifths of a relay's time, and [tuning was used up](control-cost.md).
A smaller panel had been refused twice, for its worse odds against liars.

## The idea

The rule counts a missing vote against a move, just like a vote for the estimate. So a member that agrees need not say so, if the controller knows that it runs and when it is due.
Commands now carry the estimate. With a quota of 3, about 940 members vote in every window. The others vote in every eighth, and whenever they are over 20 mHz off.
A region sends 7,100 votes a second in place of 24,700, and 7,900 in the second of a step: most members get the command before their sample.

| Other options, on paper | Why not |
|---|---|
| Concentrators hold calm votes for 100 ms | The estimator would have the same problem, the cipher and the controller the same work, and direct devices no gain |
| Silence within the deadband | A real grid is outside it much of the time |
| Silence while the value is unchanged | A liar would speak once, and then look like one that agrees |

## What went wrong

Each row is a version that the model refuted. In its first run nothing rested, and nearly all tests passed, so one now counts the votes.

| Fault | Showed | Remedy |
|---|---|---|
| Silence passed for an outage, which starts the poll of the quicker half | 45% of early liars moved a region | Only those bound to vote show an outage, and they say how many of the silent still run |
| The poll of the bound members was a second chance for liars | With the next, 49.9% on mixed links won 1 run in 20 | A move of over 30 mHz needs twice the votes. At first it was forbidden, which [left standbys at an old frequency](bugs/standby-keeps-old-frequency.md) |
| A silent member had a millisecond's grace, in which it would have been heard | 49% of early liars won 6 runs in 200, and none before | Silence counts at once. **That costs a step up to 0.8 ms** |
| A crowd of liars filled a chance gap among the others | A lie of 25 mHz by 45% won 15 runs in 200, and 4 without any rest | A vote too many counts 1.25 against. Now 3, and none without rest |
| Meters that freeze while they rest are not seen to | With 45% just frozen, 41 ms in place of 21 | The share that has frozen among the others is presumed of them: 24 ms |
| The few can't prove the start of a ramp beside a third of frozen meters | 178 ms of lag at p99. Waking all once the estimate had glided came too late | All are woken once the votes lean: 60 ms, as before |
| Nor can they prove a millihertz, so polls may never have stopped | On real processes polls took 16% of a controller, where it was 4%, and the census 10% | A higher bar for calm, and one list of those heard |

## The price

Milliseconds to a command, as median / worst of 40, with 330,000 meters:

| | Before | Resting |
|---|---|---|
| A step | 17 / 18 | 17 / 19 |
| Of 10 mHz | 19 / 25 | 24 / 41 |
| Of 5 mHz | 22 / 30 | 34 / 57 |
| Just as 70% go off | 52 / 57 | 55 / 62 |
| Clocks that drift by 2,000 ppm | 18 / 19 | 22 / 29 |
| Five makes, of which 45% froze a second ago | 44 / 74 | 58 / 137 |
| A swing on five makes, lag at p99 | 36 | 37 |

The frozen case was sometimes late before, and now is about half of the time. No row of liars has more false activations in 40 runs at either size.

## The gain

CPU seconds in `drills/steady.toml`, in three alternate runs on four cores of a busy machine:

| | Before | After |
|---|---|---|
| Relays | 3.75, 4.04, 3.75 | 1.92, 2.16, 2.15 |
| Controllers | 1.89, 2.14, 1.94 | 1.44, 1.67, 1.59 |
| Loop p99 in ms | 63.3 (void), 79.2 (void), 61.0 | 73.4, 87.6 (void), 59.1 |

A fourth run of the new code alone took 2.39 and 1.68 s, with 62.2 ms. The 73.4 is not explained. That edge's commands were signed after 22 ms, against 19 as a rule, and the rest was lost on the way down.
All members then still voted for 10 s after any trouble, and the drill's pause at time 0 is one. It is 4 s now, which showed no gain in one run: 2.45 and 1.82 s, with 61.1 ms.
With resting alone, in one void run of 600,000 devices in 12 regions, relays went from 26.6 to 17.0 s, and controllers from 15.1 up to 16.6.

A calm controller now also sleeps until its next renewal, where it woke every 4 ms. A standby takes loads and stock every 350 ms while no limit or dispatch is in force. Neither was measured by itself.

Digests still go every 10 ms, since steps of 5 mHz have no time to spare. Returns still name every feeder ten times a second, so an idle feeder is not yet free.
