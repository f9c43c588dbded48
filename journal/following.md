# Following every reading

**Problem.** No other platform could be fed. Adjoining exports of 10 s, five seconds behind, lacked 259,569 of 1,385,352 readings after one feeder's outage of 60 s, and were safe only after 18 to 28 minutes.
The live stream never sent the last revision of 266 of 450 windows. The aim: each acked reading once, within 5 s of its ack, 2 million a second on two cores and in 1 GB, for under a fifth more work on the gateways.

It is hard because nothing in the cluster is a stream. A feeder's readings are a set, in the logs of changing pairs of gateways, which die and return with empty or old disks.
The same reading can lie in different blocks on different gateways. A log also has readings that no second disk ever got, and after half an hour it has none.

Three questions have separate answers. None of the rivals below was built: their figures are estimates, for 2 million readings a second on 240 feeders.

## What is new?

| Option | Why not |
|---|---|
| Gateways push to subscribers | A queue for each reader, on the path of the acks |
| One offset in the owner's log | After a move it means nothing. The new owner's log repeats the last 10 minutes in another order |
| Poll the windows, and fetch those whose count has risen | Needs no change in the cluster. But one device's backlog of 3,000 readings would fetch its feeder's 5 million, and a storm means 720,000 windows a poll. Kept as the slow path |
| Poll each gateway's count and fingerprint of each 10 s | Two gateways' marks of the present span are equal only by luck |
| **List each log's index from a position, and fetch chosen blocks** | Chosen. 27 bytes for a block of 3,300 readings. A position counts only for the boot that gave it, and is never saved |

Listing and fetching are two steps, since a new copy's refill puts 10 minutes of known blocks into its log: about 1.2 GB of blocks, but 7 MB of index.

## What is safely saved?

| Option | Why not |
|---|---|
| Whatever one log has | A commit that the copy never confirmed may vanish with that disk |
| The owner says how far its log is confirmed | Commits are given up and mended later, so there is no such place. It would also touch the commit |
| The windows' counts alone | Exact, but as dear as above |
| **A block that two logs list** | Chosen. It is the ack's own condition, seen from outside, and needs no map. Owner and copy nearly always have the same bytes |

A block that only one log lists may still be acked: the other gateway is dead, or has the readings in other blocks. After a second, the windows decide. They count a prefix of the owner's log, so the blocks that add up to exactly a window's three sums are on two disks.

## What has been delivered?

| Option | Why not |
|---|---|
| A time | Backlogs are older than it |
| The files themselves | Users take them away, and a pipe has none |
| A bit for each seat and slot, in a journal | 160 MB for the horizon. But two devices with one id can both be acked for one slot, and a bit can't say which was delivered. A sum of fingerprints could, by a search over 2^k choices |
| **The delivered blocks, in the gateways' own store** | Chosen. `Store::unite` already keeps each reading once, whatever its grouping and across power cuts. The rows are the tail of that log, so the cursor is one position, which names its log. It costs 2.9 bytes a reading on disk for 11 to 13 minutes: 4.5 GB |

So the follower is a third copy. Anything may put blocks into it, any number of times, and only the audit decides when a time is done: once it is past the horizon, its windows are not stale, and the copy has as many readings as they count.
The same audit fetches from sealed files and the archive, so going on after a week is the code that runs every 10 s. The quick path can lose any block, and only time is lost.

Uniting reads the blocks that it compares, which in a storm is the whole horizon in each round. So the bits are kept as well, in memory only, as a filter: a block that meets none is appended unread.

The audit closes at the horizon, not at `final`. To wait would keep 28 minutes on disk in place of 11, and any time for as long as a dead gateway is not removed.
The price: a reading that was never acked, and that a gateway brings back later than that, is in the final windows and not in the rows.

## Files and pipes

A file is synced beside the cursor, named in the cursor, and then moved into sight. A start finishes the move. The cursor lies inside the folder, so that the two are backed up, restored and deleted together, and a folder with files and no cursor is refused.

A pipe's cursor could move once `write` returns, but up to 64 KiB then die with the reader. It waits until the pipe is empty. Lines go in writes of at most `PIPE_BUF`, so a kill leaves no half line.

A loss doesn't stop the follower, as it does an export. A stopped follower loses more to retention than the gap that it stopped for.

## Windows

They use the documented contract: the regions' live stream names what has changed, and those ranges are read in postcard. The feeders' stream would be 25 MB of JSON a second for 2,400 feeders, and still need the ranges for backlogs.
A window's last delivered revision takes 4 bytes until it is final. Spans close one by one, so a gateway that stays away keeps only its own 10 minutes open. No event says that a window is final, so the open minutes are read every 10 s.

## Measured

With `drills/follow` and a release build, on 32 vCPUs of an AMD EPYC, in turns. Two drills ran side by side, on 14 and 18 of them, and the host withheld at most 1 s of each run.
Every drill passed, and no window of any run differed from the devices' record of acks.

| 2 million readings a second, 240 feeders | Without a follower | With one |
|---|---|---|
| Gateways, ns a reading | 194.3, 193.8, 191.6 | 199.8, 192.0, 195.5 |
| Aggregators | 42.8, 45.7, 46.7 | 54.4, 52.4, 55.1 |
| Ack p99, ms | 897, 897, 897 | 897, 897, 897 |
| Loop p99, ms | 62.6, 66.8, 64.0 | 61.6, 62.8, 61.0 |

| The follower, on two cores | ns a reading | Most memory, MB | A window's last row after its last ack: p99 and most, s |
|---|---|---|---|
| `followed` | 195, 177, 178 | 137, 146, 130 | 2.4 to 2.6; 2.7 |
| `followed-faults` | 202, 197 | 153, 136 | 2.8; 3.2 |
| `followed` with a million devices, so 5 million a second | 177, 176 | 204, 170 | 3.0; 3.3 |
| `followed-faults`, `--windows` | 22, 23 | 456, 438 | 2.7 to 2.8; 3.8 |

The gateways' rise, 1% between the medians, is within their spread. The aggregators pass the blocks on, for 9 ns. Two cores would be full at about 11 million readings a second. A file takes 3.8 bytes a reading.
The runs last under a minute, so they lack the bits of a whole horizon: 160 MB more by calculation, and bounded at 256.

The cases pass the horizon by a leap of the clocks. One run did it in real time: 28 minutes beside `nordlicht up` with 2,000 devices, in a debug build on a machine that starved them all.
The 7,864,703 rows of the closed time had the count and the hash of an export of that time, and the cursor stayed under 24 MB from the eleventh minute on.

## What went wrong

| Bug | Found by | Cause, and the fix |
|---|---|---|
| With `--from 0`, a follower of a cluster under 30 s old ended with "the cluster's time has gone back" | Three cases, once the machine was quick enough to start them in time | The audit skips to the cluster's first possible reading, which then lies inside the horizon. That time counts as closed too |
| After one feeder's loss, the other feeders of its region stayed open for good | `follower-names-lost-readings` | I had taken `unknown` windows to be counted sooner or later. An aggregator that has missed a time with a loss never counts it. There the catalogue's word decides, as for deleted windows |
| A window that stopped being stale with the same revision came again only as `final` | The outside check, plan `late-holder`: 93 windows | A stream tells of the end of a doubt only if it has carried the doubt itself, which a restarted follower's has not. Unsure windows are read again every 2 s, and changed minutes beyond the horizon every 10 s |
| An old cursor from a backup replaced later files with other rows | The outside check | It is refused while a later file is there |
| Backlogs that keep revising the oldest windows would have starved newer revisions | Reading | They are read in turns |

## What stands in the way

- Revised windows are named by region and as one range, so backlogs in every region make a follower of windows read the whole horizon again and again. The logs' indexes name the feeder, and could replace the stream for an analyst's token.
- A follower of windows holds up to 600,000 rows of 330 bytes, in two or three copies. It was not measured with 2,400 feeders, where it may pass 1 GB.
- A lost reading that turns up after its gap was named is not delivered.
- A file every 2 s is 43,200 a day, whatever the fleet's size.
