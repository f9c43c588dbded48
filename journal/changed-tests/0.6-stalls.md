# Changed tests: a machine that stalls

Each of these failed while the product was right, or would have. [flaky-tests](../flaky-tests.md) says how they were found.

| Test | Before | After | What is lost |
|---|---|---|---|
| `orders_commit_on_disks_that_have_all_but_failed`, `a_leader_does_not_give_way_to_slow_disks` | Whole coordinators in real time. They demanded the same leader, but any stall rightly starts an election | Three replicas in paused time, in `crates/raft`, with the same fsyncs, orders and 60 s. They also demand the same term, and the order on all three. The first fails with the timeout of [slow-disks-stop-orders](../bugs/slow-disks-stop-orders.md) | The way from a client to the log, which two tests in real time still play with fsyncs of 0.4 and 0.7 s |
| `a_snapshot_that_is_slower_than_the_log_is_sent_only_once` | A second transfer failed it, even from a new leader | A run ends without a verdict once a second leader appears, and one of 30 must have none. A second transfer before that fails it at once, as it does if snapshots go on during a transfer | Nothing |
| `every_operation_takes_a_token_…` | Exactly 6 of 70 streams were refused | The same, unless opening them took the second after which a stalled stream gives way. The aggregator must then count six that were refused or gave way | Nothing on a machine that keeps up |
| `reserve_and_delivery_match_…` | A dispatch of 102% of an earlier window's reserve was refused at the first try | It must be refused. An acceptance before that is right only if a window since has that much reserve | Nothing while the reserve stands still |
| The three tests of a tentative time in `orders/backup.rs` | They took for granted that the log knew of saved readings, without which no time is tentative | They wait for that entry on every coordinator | They no longer meet a blackout before that entry, which is a known issue: see [the verdict](0.6-stalls-verdict.md#the-last-changes) |
| The agent's `assert_reverts` | Its limits counted all time | The same limits, less the stalls of over 0.2 s that a thread of the test has seen | Nothing without a stall |
| The agent's `test_each_refresh_is_one_new_reading_…` | It judged the next 3 s | It judges the first 3 s that have no such stall in or just before them, once the inverter with the false timer has been tried | Nothing |
| The console's `an order shows with its value…` | It searched for a device once, and waited 60 s for that one answer to change | It searches again for up to 60 s | Nothing |
| The console's stage in CI | The unoptimised binary | That of the cases | Debug assertions, in this stage |
