# Placement

## The problem

A dead gateway's load must scatter within a second, onto gateways that already hold its readings. Hot feeders and grey
failures must be met within seconds. But a new copy fetches the feeder's whole history, so a needless move costs most just
when the cluster is busiest. Safety is not at stake: holders unite their readings, so any placement is correct.

## Choices

These were reasoned, and tested on real coordinators with model gateways in simulated time (`tests/machine`). The thresholds
were chosen, not tuned.

- **A table, not a hash.** Rendezvous hashing needs no state, but it can't weigh one feeder of 100,000 devices, or move one hot feeder.
- **Two kinds of step.** Swapping owner and copy moves no data; a new copy does. Every move is made of these, so a move has no
  state of its own, and a new leader carries on from the map and the reports.
- **Every coordinator watches, and a majority decides.** A leader that counted alone would depose all gateways when it is cut
  off from them, and a new leader would need 500 ms to find the dead. Now it acts within two ticks of its election. A coordinator
  that was itself stalled starts counting again.
- **A symptom counts only if most others lack it.** A flood makes every gateway busy, slow and deserted at once.
- **A gateway that has just come up gets nothing for 500 ms.** After a partition, the first to be heard would otherwise get everything.
- **Trials, with a doubling wait.** A gateway without feeders writes nothing, so its disk looks well. A disk that stays bad is
  tried at most four times in two minutes.
- **Accepted readings weigh; offered frames only relieve.** A flood doesn't change the balance, but a saturated gateway sheds
  the feeders with the most frames first.
- **A dead relay is given 2.5 s,** since its devices have another, and each change costs every one of them a hello.

## What the tests found

Greedy placement, heaviest feeder first, was expected to be left alone by the balancer. With four gateways on three sites it was
not: 9 of 480 feeders moved in a healthy cluster. Spreading each owner's copies evenly overloads
the gateways that have a site to themselves. The first placement now runs the balancer to rest, while moves are still free.

`drills/field/leaderless-takeover.toml` passed, but its log showed feeders left with a dead copy for 1.3 s while a third gateway
stood idle. That one had just restarted, and its former partners still named it as out of reach. Such a complaint now counts
only while the two are paired, and a doubtful copy is preferred to none.

## Fleeing congestion made it permanent

On separate machines with each gateway's link capped at 1 Gbit/s, a flood and a power cut ended in a collapse: once the dead gateway
returned, all 240 feeders piled on one gateway, and acks fell from 2 million a second to a quarter of a million. A model of it
(`congestion_does_not_pile_every_feeder_on_a_gateway_that_returns`) ended the same way. The two loaded gateways lost acks and copies,
as if cut off. The idle one lost none, so they were "unlike most others", and it was given everything.

Now an idle gateway is no yardstick, busy gateways are excused, and most can't be ill at once. That ended the pile but left 1,440
moves a minute, as pairs were tried in turn. Pairs are now changed only while some pair works or some gateway is untried, which leaves
at most one move a feeder. This was shown in the model; the capped links were not run again for this page.

## Real hot feeders

The model's relief was checked on real processes. One of four gateways shared a core with three busy loops, and its 75,000
devices went to 25 ms. Its first feeders left 2.4 s later. It had to lose most of its load, at an eighth a second, and was
saturated for 10 s. Nothing flapped: ten feeders moved once it had recovered, and then none for 12 s. An owner's move is now free
([moves.md](moves.md)), so relief takes a quarter a second. With that (0745501) the gateway had time to spare again at most 8 s after
the heat began, 22 feeders were then evened out, and none moved for the next 15 s.

One feeder of 100,000 devices, beside 30 small ones, lost its gateway 50 ms before an edge. The worst edge took 57.5 ms, and
nothing was overdue when the gateway returned. That run was void, since one simulator thread carries the whole feeder.

Starved gateways showed a wrong diagnosis that the model had not. A gateway could lose all of its feeders at once, as one that
"doesn't hear its devices" does. That symptom now needs a gateway with time to spare, and joins from more than a trickle of a
feeder's devices: when sampling stopped at the end of a drill, the few that had lost their last ack deposed whole gateways.
Coordinators now log each diagnosis.

## Growth

From 4 to 80 gateways the busiest one's CPU rose by 41%. Uneven placement was my first suspect, and was innocent.

| Gateways | Heaviest over mean, as owner | As copy | Streams of commits at each gateway |
|---|---|---|---|
| 4 | 1.000 | 1.135 | 5 |
| 16 | 1.000 | 1.013 | 21 |
| 80 | 1.003 | 1.004 | 106 |
| 80, with at most 16 heirs | 1.003 | 1.011 | 32 |

Spreading an owner's copies over *all* others made a message of every two feeders. Now they go to at most 16, so a death adds
6% to each heir. With 60 gateways of 150 small feeders on one machine, a gateway took 0.068 and 0.068 cores before, and 0.055 and
0.055 after (0745501, alternately). At full load that is 10 ns a reading, or a third of what the mean had risen from 16 to 80 gateways.

## Enrolment

Rows go through the log in parts of 50,000, and one entry applies them. Nodes fetch the roster in pages of 16,384 runs, with
its index by device ready made, so that no relay sorts 4 million entries between two commands.

`cargo test --release -p nordlicht-coordinator -- --ignored --nocapture enrolment`: 4 million rows, one run each, on a busy,
shared machine. Times are from the first part. In neither did a lease lapse or Raft's term change.

| Device ids | Staged | Applied | At a node |
|---|---|---|---|
| Consecutive on each feeder | 2.9 s | 3.4 s | 3.4 s |
| None adjacent | 3.2 s | 5.8 s | 8.9 s |

A change sends the whole roster again. That is nothing for the first kind, and 3 s for the second, where sending only
the changed feeders would be the next step.

The symptoms described here have since become [one judgement](calm-placement.md).
