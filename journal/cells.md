# 100 million devices, as cells

This is a design on paper. Nothing of it is built. Costs are from `site-calm` at 06ab4b2, with 4 million devices on separate, busy VMs.

## Why one cluster should not grow so far

| What | Measured | At 100 million, in one cluster |
|---|---|---|
| Feeder ids have 16 bits | 2,400 feeders | 60,000 of 65,535. The frames of readings would have to change soon after |
| Coordinators hold the whole roster | 1.2 to 1.7 GB while 20 million are enrolled | 6 to 9 GB, and a snapshot to match, on the three machines that also grant every lease |
| The catalogue has a file for each pair of gateways and period | About 75 files a period, with 15 gateways | With 375 gateways nearly every feeder has a pair of its own: up to 60,000 files a period, 260 million a month |
| Every aggregator hears every gateway | 0.1 cores, with 15 | 25 times as many peers, however many aggregators share the regions |
| One map, one release, two master keys | | A bad placement, a bad upgrade or a stolen gateway reaches every device |

The first four could each be patched. The last can't, and it is the one that a grid operator cares about.

## The cell

A cell is today's cluster, unchanged: whole regions, three sites, its own coordinators, keys and archive prefix.

| For 4 million devices | Servers | Cores in use | ns a reading | Memory of each |
|---|---|---|---|---|
| Gateways | 15 | 6.2 | 307 | 0.2 GB after 30 s |
| Relays | 9 | 1.7 | 87 | 0.15 GB |
| Controllers | 3 | 0.7 | 33 | 40 MB |
| Coordinators | 3 | 0.3 | 16 | 0.2 GB |
| Aggregators | 3 | 0.3 | 15 | 0.1 GB after 30 s |

So 25 cells take 825 server processes and 230 busy cores, and seal 147 TB a day in two copies. The disks are the bill, so every cell wants the archive.
Roles that belong to different cells can share a machine, since nothing in a cell assumes that it is alone. Gateways must still keep off the relays' links.

**Why 4 million, not 20.** Coordinators and aggregators are 7% of a cell's CPU, so larger cells would save at most that. A cell's loss is then 4% of the reserve.
And 4 million is the size that has been through the loss of a site.

## What stands above the cells

Neither part is on the way of a reading, a lease or a command.

- **A directory:** region to cell, a few hundred rows, which change when a region is founded. A signed file is enough.
- **A stateless API,** which fans a query out and joins the answers. Aggregators already do that among themselves, and say which regions are out of reach.
  A query by device id asks all 25 cells, which costs less than keeping an index of 100 million ids.

## What cells make harder

| Problem | Answer | Open |
|---|---|---|
| Sums across cells need windows that line up | Each cell's time follows its coordinators' wall clocks, so NTP aligns them to milliseconds, against a window of 200 | After a blackout one cell's time can lag. The joined answer must then be `stale` |
| An emergency stop for all | 25 orders in parallel. Each is linearizable in its cell, and the tool lists the cells that have not confirmed | It is not atomic. Nor is the physics |
| Epochs | A region lives in one cell, so no fence spans two | |
| A device is flashed with its cell's relays and keys | It stays in that cell | Moving a region to another cell needs a way to give devices new keys in the field. Only the command key has one |
| One id enrolled in two cells | Harmless: the device has one cell's keys, and lowers the other's coverage | |

The move is the real cost. Until devices can take new keys, found each cell at about half of its size, and let it grow.

## Rejected

- **Sharding the coordinators within one cluster.** It keeps one set of keys and one release for all, and adds moves between Raft groups.
- **A cell for each site.** A site's loss would then take a third of the fleet with it, which is what promise 4 forbids.
