# Tests that changed when the aggregators began to keep memos

| Test | Before | After | Why |
|---|---|---|---|
| `late-mount-after-restore-is-refused` | Expected to fail. Its set-up needed acks on the old folders. Its control had `use-this-disk` | Demands no acks and a reason in `status` until the mount, then acks, every acked reading in a page, and no loss or mark. The control has no such file | Acks on folders that were given up are the state that is [now forbidden](../aggregators-keep-memos.md) |
| `the_memo_of_a_gateway_that_was_away_gives_way_to_a_later_one`, `a_token_that_was_revoked_after_the_backup_gives_no_order_…` | Only certain gateways had the newest memo | The aggregator loses its memos too. The demands are the same | It would otherwise tell at once what these tests want a late gateway to tell |
| `restore-refuses-repeated-enrolments` | Sent the small file after the large one's reply | Sends it to the other aggregator as soon as the audit log has the large one. The demand is the same | The reply now waits for two gateways' disks, so the two never held from one window, and the case had no verdict |
| The coordinators' scripted aggregators, in `machine/world.rs` and `cluster/harness.rs` | Ignored the new message | Answer it. Those of `machine` keep the memos | A recovery waits for the answer |
| The steering model | Relays restarted only with the controllers | They can also die alone, and return with a new register. A restart resets their total of joins | For `relief-overshoots-after-relays` |
