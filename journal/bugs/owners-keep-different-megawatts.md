# owners-keep-different-megawatts

**Found by** a tester of the core, in a record of clients' requests. 0.5.0 has it too.

**Shows:** gateways are cut off from the other nodes for 2 s, one at a time. 15 s later, the two aggregators have different `delivered_w` for 3 to 5 windows, such as 80,871 and 79,837 W.
Both give the same `headroom_coverage`, which was 0.96, so neither window is `headroom_partial`. In two longer records such a difference was still there over a minute later.

**Promise:** two aggregators "can differ for a moment" (`docs/integrate/api.md`), and in the end all have the same windows (`audit/promises.md`).

**Cause:** in a failover, two gateways each send the power of some of a feeder's devices. `Balancer::on_feeder` keeps the part with more devices, and of two equal ones the first to arrive.
`Ord for Balance` would break that tie, but a chunk's summary has only `knowledge()`, which is equal, so the owners never compare.

A summary is also only a sum, so two chunks that were each better in another window were never compared either.

**Fix:** parts have a total order, and balances break ties the same way, so the order of arrival no longer matters. An owner may still never hear one of the parts.
So each page of a catalog now comes with checksums of its chunks' megawatts, and an owner fetches a chunk of its own weight whose checksum differs. That happens within a minute.

| Option | Why not |
|---|---|
| Add the two parts | A device may have sent to both gateways |
| Put a hash into the weight | A minute's balance must rise with any of its windows', so the tie-break has to add up. Watts do, but don't fit beside the weight. 0.5.0 would also weigh the same chunk differently |
| Use the checksum in the file's header | It covers the totals, and two merged copies of those need not be the same bytes, so they could be fetched for ever |

**Cost:** one more kind of message, which 0.5.0 drops. It nearly doubles the catalog that owners exchange each minute. After a start, a chunk has its checksum only once it is written or scrubbed, which goes from the newest back at one a second.

**Tests:** the case `owners-keep-different-megawatts`, which is a race and showed in four runs of four. `of_two_equal_parts_both_owners_keep_the_same_whichever_comes_first` and the test after it, in `aggregator/tests/aggregator/power.rs`. All failed without the fix.
