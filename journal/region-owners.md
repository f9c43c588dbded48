# Regions and their owners

Figures are CPU time on a shared 32-core VM with a load average of 50 to 200. They are noisy, and only those of one table were taken side by side.
Clusters had few devices on many feeders, since an aggregator's work goes with feeders. "Polled" is what a drill asks of each aggregator: two statuses, the placement and 32
feeders' windows a second, and a live stream of all regions.

## The problem

Every aggregator had every region. More of them added copies and no capacity, and each grew with the whole fleet: in windows, in loads, and in what a restart fetched.
Cells had also grown from 24 to 80 bytes.

## Owners are stored

Controllers' [homes](homes.md) follow from the list of nodes. That was not repeated here, because a change of owner must wait for history, and somebody has to remember
that it is waiting. So the map has each region's `serving`, `joining` and `leaving`, and the leader takes one step at a time. Both owners are active, so a death
changes nothing in the map, and a restart moves nothing.

## Taking a region is a start

The rules for `stale` and for a restart took thousands of seeds to get right ([completeness.md](completeness.md)). A newcomer has the same problem as a restarted aggregator, for one region.

| Option | Outcome |
|---|---|
| One state for all regions, with a second kind of refill for gained feeders | Not built. A gain would mark the other regions stale, or need a copy of every rule |
| **The old state, once for each region** | One message from a gateway still serves all of them, with a part and a refill number for each. A part's absence shows as a gap. No rule changed |

## Files by region

With one file for all regions, a move would rewrite every file on three nodes. With a file for each region it is a copy and a delete. The price is the command log, which is saved five times
a second: 40 regions would have taken 400 fsyncs. Its newest seconds therefore go to one journal. Files of format 1 are split at the first start, after which the
aggregators shed regions by the ordinary rule.

One shortcut went. History that had as many readings of a period as the catalogue became final without asking a gateway, but the catalogue doesn't count by region. Such chunks are now counted again,
and an empty file remembers that a time had no readings.

## Never the last copy

Repair compares counts, so two logs that lack different commands can look alike. That is no ground for deleting one. Instead, whoever has files of a region that it doesn't own pushes each to
all owners, and deletes it on their word that it is on disk. It sends a region's history a second time, and needs no correct decision from the coordinators. The same rule serves the upgrade,
an aggregator that returns after its replacement, and an old disk. Two aggregators with different maps can't delete a file on each other's word, since only an owner confirms, and becoming one voids what was in flight.

A dead aggregator can hand nothing over. It may be removed without force only if a running owner has fetched from it in its present boot.

## Revisions through a third node

"On one aggregator a revision never falls" was easy while each answered from its own memory.

| Option | Outcome |
|---|---|
| Redirect the client | Released clients don't follow, and a query spans owners |
| Ask both, and take the higher | Doubles the work, and still falls when the better one dies |
| Remember what was given | As large as the fleet's windows |
| **Stay with one owner, and change with care** | Two times for each owner. The next must answer from a view 200 ms later, and is believed of earlier windows only once it is in touch with the gateways |

The asker names the window, so that all regions of an answer have the same one. A live stream's owner keeps the view that it last told it from.

## What I got wrong

- I stopped asking controllers without a lease for their commands. After a blackout the gap in the log then began 0.6 s earlier, since leases are known later than answers come. With three or fewer they are all asked again.
- A newcomer counted as caught up after one round of repair, which ends before its own first second of megawatts has been missed. The audit lost four such stretches to a second replacement. It now takes two rounds.
- A newcomer waited for the gateways' recount as a restarted aggregator does, for up to 30 s, though it had shown nothing yet (seed 1522).
- With one owner dead and the other out of touch, as when a site goes, each live event waited 600 ms for a second opinion. All regions' streams stalled for 1.3 to 1.7 s.
- Removing the shortcut cost more than I thought. An owner with an empty disk fetched its history in a second, and then refused fine windows for 30 s while the gateways counted each 10 s that had no file,
  20 a second. The first guess was the dead owner that it kept asking; a log of what it waited for showed the count. A final coarser chunk whose readings are all in the stored parts now proves that the others were empty.
- The dead owner did harm elsewhere. Each round of repair gave it 5 s, so its replacement joined for over 10 s. When the other owner lost its disk meanwhile, that one didn't ask the newcomer, which alone had the history.
- A live event waited 1.8 s for a region without an owner, and all regions with it. It now stops once the owner is silent and down in the map.
- The 300 ms for a silent owner began when the window had settled, so a site's death made windows 1.01 to 1.19 s late. Asking both owners at once for late windows was not built: where some feeder is always partial, all are late,
  and each change between owners that are out of touch withholds four windows. Owners in use are probed ten times a second instead. The probes' CPU time was not measured.
- I expected the partition to bring a small cluster's cost down. Most of that is wake-ups and system calls, which every aggregator pays.

## Measured

60 regions, with 6 gateways and 9 relays. The busiest node's ms of CPU a second with 3 and with 9 each of aggregators and controllers, one run each:

| | 2,400 feeders | Share | 6,000 feeders | Share |
|---|---|---|---|---|
| Aggregator, without clients | 53.7, 31.1 | 58% | 67.1, 37.3 | 56% |
| Aggregator, every one polled | 70.7, 54.7 | 77% | 105.0, 62.9 | 60% |
| Controller, polled | 171, 95 | 55% | 202, 96 | 48% |

Polling every aggregator gives nine of them three times the clients, each of which asks about the whole fleet. An earlier run with 2,400 feeders gave 57% where this has 77%, so the noise is large.
Sharing each region's sums among all who ask made no difference that showed through it. `drills/partition` makes the comparison in a drill, which did not become steady on so busy a machine.

Settled windows are kept as a column of differences for each feeder and 10 s. Packing whole chunks would have made a refill, which comes feeder by feeder, unpack everything.
With 4 aggregators, each figure without clients and polled:

| Each aggregator | 0.2.1 | Partitioned |
|---|---|---|
| 1,200 feeders in 12 regions: MB after 12 minutes | 164, 168 | 96, 113 |
| MB after 40 s | 44, 51 | 59, 73 |
| ms of CPU a second | 21.7, 26.6 | 22.7, 35.9 |
| 400 feeders in 4 regions: ms of CPU a second | 18.5, 23.8 | 18.6, 31.6 |

Just before the partition, the last row was 27.1 and 37.9 against 21.5 and 25.7, and with it 24.8 and 38.9. Then the wake-ups went from 100 to 62 a second, a status stopped waking two threads for each gateway's
answer, and gateways sent their counters a third as often. So memory ends below that of 0.2.1, and CPU does not. The profile is flat, and about a third of it is the kernel's.

## What still grows with the fleet

A region's feeders are spread over all gateways, so each aggregator hears each gateway about 30 times a second, and every node's report. That was not measured with 75 gateways. `status` and the placement describe the whole fleet, and ask every gateway.
The catalogue's holdings were a table of feeders for each pair of gateways, and are now a list for each feeder. Ending the rest would take gateways that serve few regions each.
