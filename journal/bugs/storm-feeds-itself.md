# A storm on a short machine could feed itself

**Found by** a comparison of releases. It was new since 0.3.0.

**How it showed.** `drills/storm.toml`, with its four gateways confined to three cores, sometimes ended with 11 to 55 of its 180 million readings unacked. All runs were safe.

| Build | Runs on three cores that recovered | Backlog drained in |
|---|---|---|
| 0.3.0 | 3 of 3 | 1.2 to 2.1 s |
| Three builds before the fix | 8 of 12 | 5 to 31 s |
| With the fix | 6 of 6, each with exit 0 | 8 to 16 s |

**Causes.** Counters of each second, from a smaller storm on one core, showed two.

1. The gateway took one message for each commit. Once commits were always due, the copies' answers queued behind them: it saved a million readings in 2 s and acked none for 10 s.
   Aggregators' messages queued too, so the coordinators took it for cut off, and moved its feeders to gateways in the same state. 0.3.0 has that loop, but needs less CPU to stay clear of it.
2. Every duplicate is [compared with the saved reading](twin-acked-not-saved.md), which decodes whole blocks. One small search followed another, and they took up to a third of the gateways' time.

**Fix.** Messages go before new commits (`gateway/src/turns.rs`). While the gateway waits for cores, each search is followed by a rest (`gateway/src/searches.rs`).
[Searches and uniting](pause-overloads-gateways.md) had been made cheaper before.

**Tests.** `messages_do_not_pile_up_behind_commits_that_are_always_due` and `steady_duplicates_keep_searches_running_for_only_a_tenth_of_the_time_while_cores_are_short`, in those files.
Both use virtual time, and fail with the old rule put back. No test in CI plays the storm on few cores, since that judges speed.

**Cost.** A gateway that is short of cores acks an old duplicate up to 3 s later. It still drains a storm more slowly than 0.3.0, which acked duplicates unseen.
With a third of the storm on one core, every reading was acked in 4 of 4 runs, after 18 to 31 s. The simulator was too late there to judge the rest.

**What failed.**

- Either fix alone, on that one core. Without the rests, 1 of 2 runs ended with readings unacked. Without the order of messages, 1 of 2 still moved feeders for nothing.
- One search at a time for each feeder showed no gain.
- Recalling, for four commits, the retries that a search has found. The searches took as long as before.

**Since then.** The searches, their rests and the second of those tests are gone: [acks repeat](../repeated-acks.md), and a duplicate is answered without the log.
