# A year of catalogue

## The problem

With four partners each, 66 gateways make 132 files a period, and 6.9 million a year. By arithmetic, plain entries with their own lists of 91 feeders would take 2.3 GB in memory and 1.5 GB in a snapshot.
Each change copied the map of all periods. A gateway's start, each replica's update, each `status` and the archive's upkeep looked at every file or period, and a sweep of repair took three minutes.

## Options

| Way | Why, or why not |
|---|---|
| Share the lists of feeders, and inline the holders | 72 bytes a file, so 500 MB on every coordinator and aggregator, and all scans stay |
| Keep old days outside Raft, in the archive's lists | Not every cluster has an archive, and a backup would no longer be one file |
| Give an aggregator only its regions' files | A pair's file has feeders of most regions, and `status` and the archive's upkeep need all |
| **Pack each day, beside a summary** | One form for memory, snapshot and replica. Readers still get plain entries, since a day unpacks itself when asked |

A summary has the day's sets of holders, each with its bytes, its feeders and a sum of its ids' hashes. That is enough to tell that repair, retention or a gateway's inventory has nothing to do there.

## Measured

`cargo run --release -p nordlicht-core --example catalogue -- DAYS`, one run each, on an idle core of an AMD EPYC. A feeder moves every hour. The old code was not run at this size.

| 66 gateways, 12,000 feeders | A month | A year |
|---|---|---|
| Files | 570,000 | 6.9 million |
| Memory | 23 MB | 165 MB |
| Snapshot | 12 MB | 139 MB |
| Writing it, and reading it | 12 ms, 0.3 s | 83 ms, 2.8 s |
| An entry that changes no file, and one that does | 0.4 and 10 ms | 0.3 and 9 ms |
| A gateway's restart | 0.7 ms | 9 ms |
| Who holds what, for `status` | 0.9 ms | 6 ms |
| A gateway's empty disk, for which other entries wait | 0.4 s | 4.5 s |

A new coordinator has to receive that snapshot and read it, which by arithmetic takes about 5 s at 1 Gbit/s. **That was not measured.** Two tries to feed a year into real coordinators, as 365 audits, stalled before it was in:
one sent each audit only once, and the other, in a debug build on a crowded machine, kept losing its leader. The code is in 1783e26f, in `coordinator/tests/cluster/measure.rs`.

## What is still whole

- A snapshot and the replicas' checksum copy the packed bytes, every 500 entries.
- Each aggregator lists the whole archive once an hour, and holds that against the catalogue a day at a time.
- A replica's update has all tenures.

## Wrong guesses

- That packing each day right after changing it would bound the memory of an empty disk. It took 1.25 GB: looking a file up first unpacked the day that the previous state still shared.
- That only `raft.log` stores a catalogue. The `form-cluster` file of a rebuild does too. Its test wrote "the file of 0.3" with today's types, and so passed.
- That a day's version only rises. Retention can drop its last-changed period, and a replica between two pages would then never get that day.

## Its size in 0.5

The coordinators and aggregators keep each day's files packed, in about 20 bytes a file, and unpack a day only when they need its files. Each pair of gateways adds a file every 10 minutes.
These are from `cargo run --release -p nordlicht-core --example catalogue -- DAYS`, on one core of an AMD EPYC VM.

| 66 gateways, 12,000 feeders | A month | A year |
|---|---|---|
| Files | 570,000 | 6.9 million |
| Memory | 23 MB | 165 MB |
| Snapshot | 12 MB | 139 MB |
| Writing it, and reading it | 12 ms, 0.3 s | 83 ms, 2.8 s |
| An entry that changes no file, and one that does | 0.4 and 10 ms | 0.3 and 9 ms |
| A gateway's restart | 0.7 ms | 9 ms |
| Who holds what, for `status` | 0.9 ms | 6 ms |
| A gateway's empty disk, for which other entries wait | 0.4 s | 4.5 s |
