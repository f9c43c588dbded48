# readded-gateway-supplements-final-windows

**Found by** a tester of the core.

**Shows:** a power cut leaves a last commit on the owner's disk alone. That gateway stays away and is removed with `--force`, so its windows become `final`. It is later added again with its disk.
The pages then have 117 readings and the `final` windows 102, and neither is `stale`. Aggregators with new disks count 117. The added readings were never acked.

**Cause:** a removal ends the wait for a gateway, but its log still supplements that time (`coordinator/src/history/supplement.rs`). Aggregators pass over what is final (`aggregator/src/history/recount.rs`).

**No fix keeps both promises.** Take a second run in which the copy had confirmed that commit, it was acked, and the copy's disk then dropped it, as in [torn-tail-unnoticed](torn-tail-unnoticed.md). All disks hold the same bytes in both runs.
So the returning readings are kept in both or in neither. Keeping them changes the sums of `final` windows, and dropping them deletes the last copy of acked readings.

**Not built:**

| Remedy | Its price |
|---|---|
| Leave out such a supplement where no loss is named | It deletes those acked readings. The catalogue would also have to remember removals, since a gateway that a restore has forgotten looks the same |
| Count `final` windows again | They would match the pages, but change. Every coarser step and both aggregators would have to follow |
| Keep the windows open after a removal | They would never be `final` if the gateway is gone for good |

**To avoid it,** empty the gateway's folder before it is added again, unless a loss is named.

**Test:** `readded_gateway_supplements_final_windows` in `audit/known/clusters.py`.

**Ended** by [closed periods](../closed-periods.md). The proof above weighs only dropping those readings and counting them. They are now kept, and shown apart as late. The tests are `what_turns_up_for_closed_time_changes_no_final_window_even_if_that_is_counted_anew` and the case of this name.
