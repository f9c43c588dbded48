# A relay's fan-out

## The problem

In 0.1.0 a relay sent a changed command to all its direct devices as fast as four threads could. Between machines a
fifth of the copies vanished unless `txqueuelen` was raised, and those devices waited for the next renewal. On one
machine `direct.toml` took 57 to 81 ms against a goal of 57.5, and direct fleets made most void drills.

The order was already right: slow links first, each relay starting on its own half, renewals by turns. So the first
guess, that more threads or a better order would help, was wrong. The relay was too quick.

## The interface says nothing

24,000 datagrams of 176 bytes from a 4-core VM through its tunnel, whose queue holds 2,000. Each sender had a 64 KiB
send buffer. One run each.

| Senders | Sent in | Lost | Errors seen |
|---|---|---|---|
| 1 | 69 ms | 0 | |
| 2 | 36 ms | 594 | |
| 3, with `IP_RECVERR` | 28 ms | 0 | None |
| 4 | 35 ms | 4,581 | |
| 4, with `IP_RECVERR` | 28 ms | 6,970 | None |

The interface releases a datagram from its socket before it queues it, so a small send buffer never fills. I expected
`IP_RECVERR` to report the drop as `ENOBUFS`, but the queueing discipline in front had already reported success. Only the
interface's own counter moved. Steering by that would need the route of every listener, and would lose an edge for each
lesson. It was not built.

## Pace by the deadline

The loop's p99 is set by mobile links, a tenth of the devices, which take up to 40 ms. Cable has 23 ms to spare and fibre
34. So nothing is gained by sending faster than "all first copies in 24 ms", and a relay that keeps that pace overruns
only an interface on which it would have been late anyway. A fixed rate would have been simpler, but would cap a large
relay on a real network card. The pace therefore follows the number of listeners, and is never under 250,000 a second.
The first 768 copies go at once, so bundled fleets don't notice it.

75,000 direct devices, 10 relays, 11 simulators and 10 gateways, all on 4-core VMs with the default queue. One run each,
of 16 edges. The pace was then 30 ms.

| | Worst relay's drops a second | Loop p99: median and worst edge |
|---|---|---|
| 0.1.0 | 9,419 | 338, 638 ms |
| Paced (`a1affb0`) | 79 | 109, 187 ms |
| Paced, with twice the simulators and smaller feeders, 68,000 devices | 0 | 67, 73 ms |

The second row was still late, and not through the relay. Counting packets every 10 ms showed relays sending up to 680,000
a second, and each simulator's tunnel taking in 130,000 to 240,000. With 6,800 devices on one VM, their copies queued there
for 60 to 100 ms. Real devices don't share one link, so the cure was more simulators.

`direct.toml` on two 8-core VMs, alternately. Each cell is a run's worst edge in ms, with the simulator's lag.

| VM | 0.1.0 | Paced | 0.1.0 | Paced | 0.1.0 |
|---|---|---|---|---|---|
| 1 | 124 (7.6) | 94 (3.1) | 96 (6.5) | 111 (3.7) | 105 (6.9) |
| 2 | 98 (7.0) | 83 (2.6) | 96 (6.2) | 79 (1.9) | 105 (6.6) |

Every unpaced run was void, and no paced one. Sixteen sending threads had been taking the cores from the simulator and
from the votes of regions that had not yet decided. On a 32-core machine that others were using, the median time from a
step to its first copy was 18.4 and 18.0 ms unpaced, and 12.6, 12.8, 14.0 and 17.9 paced. Worst edges there were 96 and
91 ms against 71, 102, 73 and 131, which says more about that machine than about the relay.

The 24 ms, and renewals at half the pace, came later (`c6e08f5`). They follow from those queues, and were not measured alone.

## Fewer threads

At first a sender that fell behind the pace called up to three more. But it falls behind because the cores are busy. `direct.toml`'s
fleet with 12 edges, on 8-core VMs that its edges saturate. Each figure is one VM's median edge, in ms.

| Senders | VM 1 | 2 | 3 | 4 | Simulator's lag |
|---|---|---|---|---|---|
| Up to 4 (`da08994`) | 145 | 122 | 122 | 135 | 10 to 17 ms |
| The same, at a pace of 32 ms | 115 | 108 | 122 | 140 | 10 to 13 |
| Up to 2 | 110 | 120 | 90 | 80 | 4 to 10 |
| 1 | 93 | 106 | 105 | 70 | 2 to 4 |
| A second round: 0.1.0 | 112 | 113 | 86 | 116 | 8 to 11 |
| Up to 4 | 124 | 128 | 146 | 121 | 10 to 26 |
| As many as the pace needs, here 2 | 140 | 77 | 103 | 101 | 4 to 12 |

One thread can't keep a large relay's pace, so the number now follows the pace. The paced figures above were better than any of
these. They had a quarter as many edges, and predate the meters' alarms, which add to an edge's work when every frame is a datagram.

## A correction is no reason to start again

Random seed 140 was late by 16 ms. One of two relays had just restarted, and a pass over 12,000 direct devices took over 41 ms.
Then the controller corrected its step from -533 to -561, and the relay began again with the slow links, so the last devices waited
for a second pass. A change of under a quarter of the unfinished one's step now goes on where that stopped (`80ab7cf`). The cause is
read from the record's commands. On a quicker machine the seed passed both before and after, at 71 and 69 ms, so only a unit test
shows the difference.

## What was left as it is

- **Fewer renewals for direct devices.** They are nine tenths of a relay's packets. Skipping every third would leave
  a device whose one relay is cut off from it with two tries in its 2 s hold, and needless reversions are a broken promise.
- **No second copy of a change.** Neither relay can know that the other's copies arrive. Second copies mostly go last, and so
  cost CPU but little time.
- **Datagrams without an IP identifier.** Choosing one is a tenth of the sending threads' profile, and `IP_PMTUDISC_DO`
  avoids it. But a long command would then be lost for good on a path with a small MTU.

The rest of that profile is the kernel too: all user code is 4%. `docs/scale.md` has the cost of a packet.

## A restarted relay had no listeners

The audit restarted one relay and cut the other off 100 ms later. Devices learn of a restart from the next command, and
greet at their next sample, so for up to half a second they had neither.

Announcing the restart with a command at once would only have halved that. A list on the relay's disk fails when the
machine is replaced. So a relay that starts asks the other relays of its feeders for their lists, and serves them for 3 s.
It needs no greeting to be obeyed: a device accepts a command by the clock of either relay.

In `drills/field/relay-after-relay.toml` the two edges after the restarts took 812 and 1,072 ms before, and 56 and 58 after
(`c61f49f`).

## Ramps starved the end of the list

Random scenario 9134 has 12,000 direct devices and a swing. Its lag was 232 ms. A fan-out takes up to 48 ms, and in a ramp a command of about the same step comes every 20. Only a step of under a quarter of the last counted as a correction,
so each began again with the slowest links, and the quickest waited for the 300 ms rule. Now a command begins again only if its step is as large as all that the end of the list still lacks. That removes the quarter.
Summing the steps' sizes gave a lag of 87 ms, but a full return after a small wobble no longer began again, so it is their net that counts.
