# Changed tests of placement and overload

Checked by reading, by someone who didn't write the changes. Two bounds got looser.

| Test | What changed, and why | Verdict |
|---|---|---|
| The credit's unit test, now in `gateway/src/budget.rs` | The credit is steered to a load. It must still reach a quarter when saturated and 12 when idle, within the 2 s and 4 s that it had. The middle value was the old rule's | As strict. 0.4 had no such test |
| The fixed seeds | Some multiples of 29 get a firewall fault on top. No seed kept in 0.4 is one. All failures are listed, and not only the first | Stricter |
| The aggregator's tests | They set typed fields of a report in place of gauges, with the same values | As strict |
| `overload.rs`: a rolling restart at 30% | Its backlog took 5.2 s to drain, against a bound of 3.3. That demand moved to the known issue's test. The gate still demands live acks in 3 s, rest, and no backlog at the end | **Looser**, because the product missed it. The test is new in 0.5 |
| `known_worst_day_collapses`: one of 4 gateways lost at 64% | Live readings had to be acked within 45 s, and took 46.8. Now at most 1 s of backlog may be left | **Looser.** This bound was there to catch a worsening, and was dropped when it did: [an earlier run](../calm-placement.md#each-changes-gain) took 26.8 s |

Both misses are slow drains after a failover, and the real `storm` [shows the same](../0.5-against-0.4.md#why-the-storm-drains-slowly). Restore both bounds with its fix.

Both were restored with [one budget](../one-budget.md). The restart at 30% must drain in time again, and after the loss at 64% live readings must be acked within 3 s.
