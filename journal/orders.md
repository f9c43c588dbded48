# Orders that hold

## The problem

Two outside checks lifted an emergency stop that had succeeded.

- A standby slept through the stop. The holder and Raft's leader were killed, and the standby woke. It won the lease before it had
  fetched the map, and armed the fleet for 17 to 208 ms, in 13 tries of 56. Leases and settings had nothing to do with each other.
- A `resume` waited in the socket of a paused aggregator. Its client gave up, and ordered the stop elsewhere. The aggregator woke and
  passed the `resume` on, 4 times of 4.

## Binding the holder

| Option | Why not |
|---|---|
| A claim needs the newest settings | Mends the one sequence. A holder whose bulk lane is cut still renews for ever on old settings |
| Every request needs them | Safe, and one line. But each order would refuse a healthy holder's renewals for one fetch, and shorten its commands' deadlines just when the stop must go out |
| An order starts a new epoch | A takeover for every order |
| Put the settings in the lease reply | They don't fit a datagram: thousands of feeder limits |
| Wait one lease after the commit | Needs the strict rule too, and makes every order as slow as the worst |
| **A grace for standing promises, and success when a majority reports the version in force** | Chosen |

These were weighed on paper. The chosen rule moves all waiting to the operator's reply, and has no figure in common with the lease.

Three things turned up on the way.

- The map waited for its roster. After an enrolment of millions with a new feeder, a stop would have waited seconds, and then cost
  the holder its lease. Settings now pass the roster.
- A change of coordinators breaks the argument: the old majority confirms, while the holder counts only new ones that lag. The set
  now carries the settings' version, as it carries a floor for epochs. Without that, the model finds the trace among 1.6 million states.
- The first transcript showed a standby winning epoch 5 after epoch 2. Its claims had been refused for old settings, and each took an
  epoch. After some seconds it would have been beyond the reserved ceiling for good. A coordinator now tells such a standby that the region is busy.

The model with an order has 29 million states with two epochs and a restart, and 62 million with a change of members. Both hold.
Together they took over 8 minutes on a loaded machine, so the usual run has one epoch.

## Abandoned orders

A deadline was the obvious answer, and is wrong: nobody knows when a plain HTTP client gives up, and in the failing case that was after 1 s.
A precondition from the client is right, but `curl` sends none.

What the aggregator can know is that the client was still connected at some moment. So it reads a map version, then asks the kernel for
a hang-up, and makes the order conditional on that version. The order of the two steps matters, and the model has the swapped one as a flaw.
Hyper would drop the handler at the end of the stream too, but only at its next read, which races with the order.

A condition on the whole map would let placement or a script's stream of limits starve a stop. So it is per subject, read off the audit log.
A stale view needs no round trip: the refusal names the version, and the aggregator tries again if the client is still there.

The subcommands don't rely on a close arriving. They send `If-Match: "0"` and learn the version from the 412. A `GET` first would
have queued among the readers, and the stop must not.

## Results

| Check | Result |
|---|---|
| The sleeping standby, `TRIES=50`, four at once, twice | The stop stood in 400 tries of 400 |
| The same test with the lease's rule taken out | Failed in the fourth try |
| Three clients under 30 rounds of pauses and kills | 600 orders: 587 succeeded, and 5 more took effect after their sender had given up. None was out of order |
| The same without the proviso | The very first abandoned order undid a later one |
| 100 stops and resumes, then 400 orders on one region from 40 clients | All succeeded, and no region changed its epoch |

The first version let two stops void each other, so a crowd that pressed the button would have queued. It also looked up every waiting
order's outcome at every message, on the thread that grants leases. Both were found by reading.

## The stop without an aggregator

| Option | Why not |
|---|---|
| An HTTP server on each coordinator | A second API, with certificates and limits of its own |
| A signed datagram | Its answer would need a signature too |
| **The peer port, with a certificate for a reserved name** | Chosen: 75 lines, on the TLS that is there |

In a rotation of the token key, an aggregator and the coordinators could have different keys, and then no token passed both. Three steps,
as for links, would have kept a stolen key valid for longer, and changed a documented command. Tokens carry a signature for each of the last
three keys instead. Nodes know nothing of the rotation, and new tokens can be handed out before the first restart.

## Force

A warning is no fix, so likely mistakes are refused. The factor of ten between load and limit leaves room for a deliberate deep cut, and
still catches kW typed for W by a factor of a hundred. Every new region needs force, whatever its size: only a feeder's first row names
the region, so one typo can bring thousands of devices with it.

A master list with a revoked device is refused whole, with the line. Skipping the row would have been friendlier to scripts, but
it would be the only row that is accepted and not carried out.
