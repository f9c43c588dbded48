# A storm on a short machine can feed itself

**Found by** a comparison of releases. **Open.** It is new since 0.3.0.

**How it shows.** `drills/storm.toml`, with its four gateways confined to three cores, sometimes ends with 11 to 55 of its 180 million readings unacked. The simulator was on time in two such runs. All were safe.

| Build | Runs on three cores that recovered | Backlog drained in | On 32 cores |
|---|---|---|---|
| 0.3.0 | 3 of 3 | 1.2 to 2.1 s | 3 of 3, in 1.4 to 2.0 s |
| 58beaee | 2 of 3 | 5 and 31 s | 3 of 3, in 2.7 to 4.0 s |
| With one comparison for searches and uniting | 2 of 3 | 6 s | Not run |
| With retries recalled too | 4 of 6 | 9 to 15 s | Not run |

The host was mostly busier in the runs that failed, by the time that the machine waited for it.

**Cause, as far as shown.** Every duplicate is [compared with the saved reading](bug-twin-acked-not-saved.md), which decodes the blocks of its window. In a run that recovers, those searches take 3 to 8 CPU-seconds,
once 30. In one that doesn't they take about 50, nearly a third of the gateways' time. Why the duplicates go on is not known. Taking the comparison out would bring back lost data.

**What helped.** [Searches and uniting](bug-pause-overloads-gateways.md) no longer walk the index for each feeder. A block is decoded only if its bitmap has a sought slot, and makes rows only for those.
The log's thread now takes 7 to 26 CPU-seconds in a failing run. It took 66 in one before, and its gateways were left for a slow disk.

**What failed.**

- One search at a time for each feeder showed no gain.
- Recalling, for four commits, the retries that a search has found: the last row. The searches took as long as before, so it was dropped.

**Not tried.** A bound on the searches' share of a core. Shedding duplicates of windows that owner and copy don't agree on, whose acks are withheld anyway.
Four bytes in memory for each recent reading would need no search, and take about 8 MB for each second at a gateway of the full fleet.

**Test.** `audit/known/drills/storm-quarter.toml`, on three cores. It is a race.
