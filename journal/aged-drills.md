# Drills that start old

## The problem

Every real cluster is over 21 minutes old. Its gateways hold a horizon of readings in their logs and ledgers, and spend three quarters of the time sealing a period.
Every drill started new, so an heir refilled seconds where it would refill ten minutes, and no drill at full size had ever sealed a reading. A scenario's `history` gave only sealed files.

## What it takes

The fleet makes 20 million readings a second, and a log takes 2.7 to 2.9 bytes for each, twice.

| With 4 million devices | Readings | Logs | On each of 14 gateways |
|---|---|---|---|
| The horizon, 640 s | 12.8 billion | 72 GB | 5.1 GB |
| The period that is being sealed, 600 s | 12 billion | 67 GB | 4.8 GB |
| Its sealed files, if the drill lasts that long | | 41 GB | 2.9 GB |

So a machine with 55 GB holds neither, and the scenario says how many seconds of each are there. A shorter period is sealed at the same pace as a whole one, a third faster than real time, but ends sooner.
A shorter horizon makes the ledgers and the refill smaller in proportion.

With 572,000 devices and 760 s, on 6 cores of a shared Xeon (model 207), the drill wrote 12 GB in 25 s. The gateways had opened their logs after 6 s more, and the aggregators had all windows after another 5.
`real-day` with 300,000 devices, a whole horizon and a period of 120 s passed there, with 2.8 GB refilled. It was not played at full size for this entry.
Reading the 12 GB back took 16 s. The writing is at most 70 ns of processor time for each reading, with the judge's sums.

## The options

| Way | Why, or why not |
|---|---|
| Give logs to a new cluster | It takes them for another cluster's. So it seals what is beyond the horizon at once, and then a file every 10 s |
| Found the cluster, stop it, write the logs, and start it again | A restarted gateway's older readings are sealed at once too, since nothing else would compare them |
| Send old readings to running gateways | They refuse whatever is beyond the horizon, and the horizon alone would take minutes |
| Write the coordinators' state as well | The catalogue names each gateway's boot, which is random, so that is a restart again |
| Share segments between a pair by hard links | It halves the disk, but each segment would have one pair's feeders, which no real log has. And 36 GB, a refill and a period still don't fit |
| Readings without noise | They would take a tenth of the room, and a refill would be that much lighter than a real one |
| **Write the logs, and have the leader date two entries back** | The founding, and each gateway's first check. Only a node in a drill can be told to. All else is the product's own way |

Only the last was built. The logs have to end when the servers start, and writing them takes minutes, so the drill sets the servers' wall clocks back to their end. That also puts each run at the same point of a period.

The aggregators get no files. They recover the horizon from the gateways' ledgers and count the period from the logs, as after a loss of their own disks, and the drill waits for that.

## What differs from a cluster that has aged

- The logs lack the seconds from the servers' start until the devices attach, so the horizon is that much short: 29 s of 640 in the run above.
- The past is calm, with a reading of every device in every window, and no stragglers.
- A gateway's peak of memory is that of its start, when it compares and publishes the whole horizon.
- Gateways have no power and aggregators no commands of that time.
- Owners lack the [prints](sealing-by-groups.md#the-memory) of the past, as after a restart, and read the log if a device asks. That is 146 MB less for each gateway at full size.

## Against real time

`drills/aged.toml` has 40,000 devices and four gateways, of which one loses its disk for 15 s. The same cluster ran for 24 minutes before that fault, which came at the same point of a period.
Both ran on crowded cores, where processor times move by tens of percent. The long run was safe, but void, and devices reverted when the machine stalled.

| | Aged in real time | Started old, two runs |
|---|---|---|
| The period's files, MB | 34.1 and 34.8 | 33.4 and 34.1 |
| Bytes a reading in all files | 3.06 | 3.07 |
| A gateway before the death, MB | 123 | 114, 116 |
| A survivor after the refill, MB | 195 | 171, 187 |
| An aggregator, MB | 140 | 115, 113 |
| The survivors' processor time in the 6 s before the death, s | 0.46 | 0.39, 0.40 |
| In the 15 s of its absence | 2.5 | 1.8, 1.8 |
| In the 8 s after its return | 6.1 | 3.2, 3.7 |
| On one copy, s | 23.6 | 25.6, 24.7 |

The two take the same course: the period is sealed at a pace until the restart, then at once, with a second, short file. The cluster that had really aged spent more, above all after the return, and why was not found out.
So take a drill that starts old for a lower bound on that work.
