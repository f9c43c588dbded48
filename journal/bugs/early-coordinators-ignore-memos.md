# early-coordinators-ignore-memos

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** at a restore the coordinators started 8 s before the aggregators, and the gateways' disks were mounted late over old folders. The gateways served on those, and a revoked device got over 50 acks. The real disks were then refused as foreign: 300 of 300 acked readings were in no page, and acks stopped.

**Cause:** the aggregators counted as having answered once all were down, which took 3 s. A silence stood for an all-clear.

**Fix:** the leader recalls the folders only when a gateway runs, and only once an aggregator has shown a memo, or all have answered. So the order of the starts no longer matters.

**Price:** after a restore, no reading is saved until an aggregator runs. Without one there is no API, `status` or `resume` either.

**Left:** if the aggregator that answers was itself down when the folders changed, and the other is away, the old folders are used. The other's memo names the loss when it comes.

**Tests:** the case of this name, which starts the aggregators last of all, and `an_aggregators_memo_shows_that_an_unsaved_enrolment_is_undone_however_late_it_comes`.
