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

**What was weighed.** Values in the fingerprints would change the block format. Keeping both would count one device twice.

**Tests.** `rig/deterministic/tests/twins.rs`, `store/tests/contests.rs`, and `the_contested_slots_of_one_twin_make_one_loss` in `core/tests/catalogue.rs`. The simulation draws twins and misdated readings with any number of gateways away.
It allows a slot two readings only with two gateways away, for a twin that has not been refused since the last blackout, or if a misdated reading meets one that was never acked and is on one disk. Then a loss must name it, and no other feeder.

**Cost.** An index has 4 more bytes for each block. A span that two gateways cut into other blocks, as in a failover, is fetched once more. The loss is named even if the reading that is dropped was never acked.

**Left.** One of the two readings is still dropped.

## Equal sums

**How it showed.** In the simulation, two contests in one window cancelled, so the marks of owner and copy agreed. A retry was acked while the copy had the other reading.

**Fix.** The commit that acks a retry of a seat with known rivals carries that reading again, and the copy takes it in place of its own (`gateway/src/owned.rs`, `encode_retries`).

**Test.** `a_retry_is_acked_only_once_the_copy_has_that_very_reading` in `rig/deterministic/tests/equal_sums.rs`. It failed before, and 58 seeds pass.

**Cost.** The copy reads its log for each such commit.

**Left.** A seat whose rival has not been refused yet gets no such care. If the sums are equal too, its retry is acked from one disk, and sealing names the contest. Two remedies were not built.
Sending every retry again would have the copy search its log for a whole flood of replays. A hash of the values in each mark would have every copy, and every start, decode all rows, of which they now read only the bitmaps and sums.

## After a restart

**How it showed.** Seed 2102189 gave a known twin's slot two readings. A gateway restarted, got a map in which it still owned the feeder, and handed over for 2 s.

**Cause.** It had forgotten the seats with rivals, which only owners told their copies. So it took that seat's readings beside its successor.

**Fix.** Every gateway tells one that starts all such seats, and an intake opens only once its copy has, or after 500 ms (`gateway/src/rivals.rs`).

**Test.** `an_owner_that_restarts_still_knows_the_seats_with_rivals` in `rig/deterministic/tests/twins.rs`.

**Cost.** A round trip at each start. Feeders whose copy is away shed readings for 500 ms, which could not have been acked.

## After two moves in a row

**How it showed.** In seed 12001925, from a sweep of the simulation, a drain gave a feeder a new copy, and the owner died before its next commit. The new copy took over, and gave a known twin's slot a second reading.

**Cause.** Only commits told a copy the seats with rivals.

**Fix.** After a move, every gateway that knows such seats of the feeder tells its holders (`gateway/src/gateway/placement.rs`). That message is not repeated, so a cut at that moment still leaves them unknown until the first refusal.

**Test.** `a_copy_that_takes_over_before_its_first_commit_knows_the_seats_with_rivals`.

## An acked reading against one that never was

**How it showed.** An owner and its copy write at the same time, so a failover can leave a reading on one disk, unacked. The successor then acks a twin's reading for that slot. Sealing kept either.
A stricter oracle also showed that the acked one could be on one disk alone, if the former owner had become the copy.

**Cause.** A log kept whichever reading it had first, marks agreed without their sums, and of two sealers the lower number prevailed.

**Fix.** A copy replaces its reading with its owner's, and marks agree only with equal sums. Replacements are a file beside the segments, which every read applies (`store/src/log/replacements.rs`), so no index or block changes.
A former holder that doesn't become the copy is outvoted at sealing: a reading that two other gateways have replaces the sealer's (`gateway/src/sealed/votes.rs`).

**What failed.** Votes alone. They are forgotten in a restart, and two gateways make no majority. Having the owner write only what its copy has confirmed would put two fsyncs before every ack, and not help after a blackout.

**Tests.** `an_acked_reading_is_sealed_in_place_of_one_that_was_never_acked` in `rig/deterministic/tests/twins.rs`, and `an_overruled_reading_stays_replaced_for_every_reader_until_it_is_trimmed` in `store/tests/contests.rs`.
The simulation now demands two disks for every ack, contested or not. With at most one gateway away it demands the acked reading in sealed files, and on owner and copy.

**Cost.** Retries of a contested window wait for one fetch. Its loss is still named, since no disk says that the other reading was never acked. Earlier releases ignore the file, and read the replaced reading.

## Why the rest stays

**Two acked readings: no fix exists.** Let a pair ack reading X for a slot, and then be cut off or lose power. Take a second run that differs only in that X never reached the pair. The other gateways get the same messages in both.
When Y comes for that slot, they must do the same in both. If they take it, the first run has two acked readings. If they wait, then in the second run an honest device's backlog is not saved while the pair is away, and expires after 10 minutes.
A lease for gateways would only bound the windows in question, and would stop all saving without a majority of coordinators. A device could say that it has no twin only if it knew.

After some second faults an acked reading can also still [lose to one that never was](unacked-rival-still-replaces-acked-reading.md).

So the simulation still lets a slot get two readings in those three cases, and demands that a loss names it.

## Ended in 0.5

The proof shows that both readings get acked, and not that one must go. Now [both are kept](../keep-both.md), and all the waiting, voting and replacing above is deleted.
The test is `two_acked_readings_of_a_slot_both_stay`, and the simulation has no excuse for a lost ack.
