# One new device among four million

## The problem

The roster stores runs of consecutive device ids, and drills number devices by feeder, so their roster has 2,400 runs. Ids from
a factory come in no such order, and make a run each. Enrolling 4 million of them had been timed, but a small change to that
roster had not, and that is what an operator does all day.

It showed two faults. Every node fetched all 4 million runs for one new device, and began again if another came meanwhile. And
controllers, relays and gateways added up all runs at each change of the *map*, on the threads of the loop. A gateway's death is such a change.

## The change (0acaea4)

- A feeder's runs are shared between versions of the roster, and carry their count of devices.
- Coordinators remember which feeders the last 64 versions changed, and send only those.
- Rebuilding the index of devices would have stalled a relay as before. So a node keeps its old index, notes new seats beside it, and
  checks a hit against the feeder's runs. After 16,384 new seats it fetches the whole roster, in pages.

The stored form is the same. Sending the rows instead of the feeders would be smaller, but a file that touches every feeder would
then make each node copy the whole roster in one step, which the pages exist to avoid.

CPU-seconds that one enrolled device cost, over the 8 s before it, with 4 million shuffled ids on 2,400 feeders. One run each, on a
busy machine, so differences under 0.5 are noise.

| | 2 controllers | 2 relays | 4 gateways | 2 aggregators | 3 coordinators |
|---|---|---|---|---|---|
| 0.1.0 | 2.1 | 1.7 | 3.2 | 1.0 | 8.4 |
| 0acaea4 | 0.3 | 0.2 | 0.0 | 0.0 | 3.1 |

Each coordinator still writes a snapshot of the whole roster, on a thread of its own. Without that, a restart would replay up to
250 enrolments.


# Twenty million ids, and a roster by need

## The problem

Enrolling 20 million scattered ids as a gateway died made its failover take 10 s. Controllers and relays grew to 1.1 GB, and
coordinators to 2.6. There were four causes, and the change above had only hidden them for small enrolments:

- A run costs 32 bytes and its index entry 16, and a factory id is a run. Every node held all of them.
- A node took no map with more feeders than its roster, so a failover waited for the whole fetch.
- The enrolment was one entry of the log, and applying it took seconds, during which no plan and no order was applied.
- The snapshot that followed was written by the thread that appends entries.

## What was chosen (f3c3fe2, e5577f6)

**Tables, not runs.** A feeder has a list of ids, and a short list of terms. That is 4 bytes a seat. Runs remain only in the API and in format 1.
A table needs no version: every change adds a seat or ends one, so seats plus ended seats is one, and all coordinators agree on it
however much of an old log each has replayed.

**Counts travel with the map,** as changes, so there is no longer a map that waits for its roster. A node names its map by version and checksum. With
the version alone, a log that had lost entries could have given a node a wrong map for good, where whole maps had healed themselves.

**A hello names a device, not a seat,** and that was the hard part. The options:

| | Relay's memory at 20 million | Verdict |
|---|---|---|
| A packed index of the fleet on each relay | About 90 MB by arithmetic, and it grows with the fleet | Not built |
| The index shared out among relays by id | A share | Not built: two more hops, and owners to fail over |
| An index of the relay's own tables, built in steps; coordinators for the rest | 890,000 seats with 45 relays, but over 300 MB with two, which serve every feeder | Built in f3c3fe2, and removed |
| Ask a coordinator about each first hello, and remember the answer | Goes with the devices that come. 176 MB with two relays, 80 of it tables | Chosen |

I had guessed that "its own feeders" would always be few. The last option is also the shortest. Its price is that a boot needs one running
coordinator, and about four look-ups for each device, in batches. Where no coordinator runs, there is no control anyway.

**An enrolment takes two entries.** The order only queues it. Each coordinator drafts the result on a thread, and the leader proposes the second entry when
a majority says that it has. The draft is a cache of a pure function, so a coordinator that replays the log just computes it in place. I first
wanted to spread the work over the entries that stage the rows, which needs no thread. But any other enrolment in between voids that work, and rows
would have to come sorted. The first window is set by the second entry, so the lead fell from 1.5 s to 0.25 s for each million.

## Measured

`large_enrolment`, with 100,000 live devices on `up`'s twelve nodes, in two runs on a machine loaded two to five times over:

| The gateway dies | New owner, ms | Slowest order, ms | Controller, MB | Relay, MB | Coordinator, MB |
|---|---|---|---|---|---|
| Without an enrolment | 506, 482 | 103, 115 | 34, 32 | 71, 65 | 49, 46 |
| While it is checked | 527, 518 | 1,180, 1,090 | 37, 35 | 176, 178 | 1,284, 1,306 |
| As it is applied | 520, 561 | 332, 483 | 37, 37 | 175, 176 | 1,744, 1,237 |

I took the orders of over a second for a lost proposal, since an aggregator repeats after one. They came before the first row was staged: the
aggregator joined the upload's 340 MB on the thread that takes orders. That is now done aside, and in one more run, without a death, no order took over 200 ms.

What is left in the log's way is placing new feeders, 0.1 s for 12,000. Three gateways that are given 20 million seats spend seconds on
deriving keys. They did that before any commit, and now take turns.

## Coordinators at 150 nodes

Planning was not where I expected. A site's loss takes 12 ms to plan for gateways and 23 for relays. But a cluster *at rest* took 190 ms each second,
searching all relays for a better place for each of 12,000 feeders. Trying only the lightest feeder of each region and pair made that 5 ms.

With 150 stand-ins on real sockets, no lease lapsed as a site was lost. Round trips were 0.3 ms at the median and 21 at most, against 18 in calm, and
all 100 survivors had the new map after 750 ms, of which 500 are the silence. 153 real nodes did not come up on one shared machine.

## Coordinators in calm

The profile is flat, and half of it is the kernel: the cost is wake-ups, at 60 to 80 µs each. Three coordinators of a cluster of 14 nodes, side by side, twice:

| | ms a second | Wake-ups a second of the lease threads |
|---|---|---|
| 0.2.1 | 76, 83 | 830 |
| 67890cb | 96, 106 | 1,035 |
| Heartbeats without an echo and reports don't wake, and ticks ride on other wake-ups | 83, 86 | 650 |

That is not yet under 0.2.1. Of the 650, 450 are renewals of leases, every 20 ms. Reading in fixed rounds of 5 ms would cap all at 600, and add
that wait to each lease and each sample of the time, so I didn't. A thread for the planner first cost 150 wake-ups more, until its routine work was gathered.
