# A slot took a second reading while a former holder had the first

**Found by** a review of the coordinators and a review of storage, in 0.3.0.

**How it showed.** In seeds 1044121, 1065273 and 1076505, a rebooted device's misdated reading was saved in a slot whose earlier reading was only on a third gateway. In the last two that one was acked. Sealing keeps one of the two.

**Cause.** A slot from before a gateway's start counted as free once owner and copy agreed. Former holders were not asked.

**Fix.** Gateways ask the coordinators for their feeders' former tenures (`gateway/tenures.rs`). Such a slot is taken only once one holder of each has handed over, which covers all that was acked. A seat that is known or suspected to have rivals also waits for
every former holder, since one may have a reading that was never acked.

**Tests.** `a_free_slot_from_before_the_start_is_taken_only_once_the_copy_is_known_to_agree` in `gateway/src/intake/tests.rs`. The three seeds failed before.

**Cost.** Each gateway asks a coordinator twice a second. After a start, a backlog waits while both holders of its tenure are away.

## Where waiting can't prevent it

**How it showed.** With twins and both holders away, both readings were acked, and sealing dropped one in silence. The simulation avoided drawing that. A review of the fix ran
5,000 fresh seeds, of which four put two readings into a slot all the same, as did three plans of the tests `lingering` and `catching_up`.

**Causes.**

1. No fix can prevent it. A pair that is cut off looks dead and goes on acking, and a twin's frames look like the first device's. So its successors either take the slot, or save nothing of the feeder until an operator removes the pair.
2. Marks and offers covered identities only, so two logs with rival readings agreed.
3. Only the owner that had found a rival told its copy, so two moves forgot it.
4. The catalogue forgets a former holder that runs, even if a cut keeps it from handing over.

**Fix.** Whatever drops a reading for another now says so, and the catalogue names those windows as a `contested` loss (`core/src/catalogue/contests.rs`).
Marks have the sums of their values. Offers have the sum of their blocks' checksums, and a span that differs is fetched and compared row by row (`store/src/contest.rs`), as is a supplement. A sealer tells its finds
in the message that has its seals, so no log is trimmed first. Every owner passes the rival seats on, with their age, and remembers former holders until they have handed over.

**What was weighed.** Values in the fingerprints would change the block format, and marks would never agree again without a log that can replace a reading. Keeping both would count one device twice.

**Tests.** `rig/deterministic/tests/twins.rs`, `store/tests/contests.rs`, and `the_contested_slots_of_one_twin_make_one_loss` in `core/tests/catalogue.rs`. The simulation draws twins and misdated readings with any number of gateways away.
It allows a slot two readings only with two gateways away, for a twin that has not been refused since the last blackout, or if a misdated reading meets one that was never acked and is on one disk. Then a loss must name it, and no other feeder.

**Cost.** An index has 4 more bytes for each block. A span that two gateways cut into other blocks, as in a failover, is fetched once more. The loss is named even if the reading that is dropped was never acked.

**Left.** One of the two readings is still dropped. Between an owner and its copy, rivals with the same power and frequency are found only at sealing.
Seed 2102189 gives a known twin's slot two readings after one gateway's restart. It has not been traced: a gateway that restarts forgets the seats with rivals, which may be why.
