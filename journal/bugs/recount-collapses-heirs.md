# recount-collapses-heirs

**Found by** an outside test of 0.6.0.

**Shows:** one gateway of four dies while they fill 70% of their core, in a cluster that is over 11 minutes old. For 20 s all looks well. Then acks fall to 13 to 22% of the readings, and stay there. After 130 s, devices held 90 s of readings.
The `queries` threads had 47% of the core, although no client read anything. The drills missed it, since they start a new cluster.

| Link of the cause | Fix |
|---|---|
| 1. A dead owner put the whole horizon in doubt until the new copy was whole | [Doubts end window by window](marks-wait-for-refill.md). The oldest windows are still the last to clear |
| 2. After 20 s, doubted chunks leave the aggregators' memory, and are counted from the logs | They still are, while the refill has not reached them. That count is what makes them right, and the fixes below make it cheap |
| 3. Such a count decoded and encoded every reading | It adds up the sums that the log's blocks state, as a live window does. Only a slot with two readings needs decoding. Final totals come from files, as before |
| 4. The aggregator repeats an unanswered question, and the gateway did every repeat | A repeat takes the place of the one that waits. A count that is no longer asked for is dropped |
| 5. That thread never yielded, so the refill slowed, and more chunks left in doubt | [One budget for all side work](../side-work-budget.md) |

**Cost:** the median of a window that was counted from a log is merged from its commits' medians until the window is final, like that of a live window.

**Tests:** the case, which takes 14 minutes. Its set-up now steers the core's speed until the load is within 3% of the aim, and leaves sealing out of that load. The first version took three steps, and often missed.
`a_log_is_added_up_without_decoding_and_counts_as_its_decoded_readings_do` covers link 3, `crates/gateway/src/disk/queue.rs` link 4, and `crates/gateway/src/budget.rs` link 5.
