# Moves that cost nothing, and the tail of the drain

## The problem

`backlog_drain_s` ends when *no* reading over 2 s old is unacked. In `storm.toml` 0.1.0 read 4.7, 5.5 and 8.5 s against a
limit of 5, although the real backlog was gone before the last fault ended.

The record has each feeder's last ack for each window. With 600,000 devices, no flood, and one of four gateways back with
an empty disk, it showed two things.

- Overdue readings lasted exactly as long as the balancer kept moving feeders. In each of those seconds about 30
  feeder-windows had an ack later than 1.8 s, and the worst took 2.6 to 3.2 s.
- There was little margin without moves. The median feeder-window's last ack came after 1.3 s, and a quarter after 1.4 s.

Reading the code then gave four causes. They were mended together, so their shares are not known.

| Cause | Remedy |
|---|---|
| The old owner dropped the reading that earned a device its route | It saves and acks for 2 s more, and sends routes only after 150 ms, when the new owner has the map too |
| A new copy lacked recent windows, and a duplicate is acked only when both hold its window | The first commit to a new copy carries the last six blocks |
| Every new map dealt the turns again, so a feeder could wait 750 ms for its commit | A feeder commits after 400 ms whatever its turn |
| A lost ack covers two readings, but only the first was resent at once | Both are |

The first was my guess before tracing. It needs no new protocol, since a feeder's data is a set and two owners only add to it.
The one subtlety is a last commit that reaches the old owner's disk but not the new owner's. The old owner notes those
windows as unshared, and as the feeder's copy it names them until the two agree.

A gateway's orderly stop takes the same path. On ideal links no ack took over 0.47 s while one left.

An ack that also repeats the previous commit's slots would spare the retry after a lost ack. It was not built: it would
widen the state of every seat on the hot path, and the remedies above were enough.

## Results

One run each, on a shared machine. "After" is 07f3d2c, and 0745501 for the ideal links.

| | 0.1.0 | After |
|---|---|---|
| 600,000 devices: drain, s | 7.1 | 0.1 |
| The latest ack of any window while feeders move, s | 3.2 | 1.8 |
| 60,000 devices on ideal links, 9 s of moves: frames beyond the 2.7 million readings | 23,342 | 10 |
| The latest ack, s | 0.94 | 0.47 |
| The latest window to reach 100% coverage, s | 1.31 | 0.73 |

`storm.toml` at 65229d4, on a 32-core EPYC VM, passed three times of three and drained in 1.2, 0.0 and 0.0 s. At 5dd2437
it was 2.1, 0.0 and 0.0 s, the first on a host that was being stolen from. The flood ends 4 s before the last fault, which flatters
these figures: its last overdue reading was acked 2.7 to 3.5 s after its own end, and 6.1 s in that slow run. That is probably
the credit's pace, as devices send again what was saved but not acked in the flood. It was not traced.

## Changing the cluster under load

`drills/resize` gives the operator's commands during a drill, and wipes each node between its removal and its return.

With 100,000 devices (d942e08, one run) it passed. No device missed any of the 92 edges, no reading was lost, and the busiest
second had 1.3% more frames than readings. `audit/check` objects only that two leases moved for no cause, since the record
doesn't have the orders.

| Role | Removal took, s | Worst edge p99, ms: leaving | Returning |
|---|---|---|---|
| Aggregator | 0.2 | 59 | 52 |
| Controller | 0.2 | 53 | 52 |
| Coordinator | 0.1 | 54 | 51 |
| Relay | 13 | **97** | 58 |
| Gateway | 12 | 69 | 70 |

The machine was shared, but the relay's figure was real: alone on 12 cores, its edges slowed from 51 to 82 ms as it drained. A relay
refused the sentinels of a feeder that had left it, while devices learn of a move only at their next hello, up to 30 s later.
So a third of the sentinels went nowhere. It now takes them for 33 s more, and can't be removed before then. The same
run's 54 edges then took 50 to 54 ms. Moving the devices at once, by dropping the relay's anchor from commands, would be quicker, but
makes a storm of hellos and works only for whole regions. The price is that a stolen device could vote through both relays meanwhile.

The script's first run found one late edge, at 126 ms. A drained controller let its lease run out, and a command signed in the last
75 ms expired before it reached mobile links. The controller now renews after all if a change falls there.
It first waited 300 ms before it tried again, and with an edge every 500 ms each attempt then
ended on the next edge. Just after an edge is the best time, so it waits 50 ms.

## Stale for a moment at the end of each handover

The outside check's `marks` found five windows `stale` for one poll, 2 s after a move by choice. The former owner had acked readings of them, and its totals had differed from its successor's, which had more.
So it named them as withheld, long after the successor had published them. It is usually the new copy, and now forgets such a window once the owner's mark equals its own.
The plan `twins` broke `marks` in one run before, and held it in one run after. A former owner that isn't the copy still names them.
