# Keeping both readings of a slot

## The problem

A reading's identity was its seat, window and slot. Two devices with one id, or one with wrong dates, can get two readings saved for one slot around a failover,
and [no protocol can prevent that](bugs/two-readings-one-slot.md). A union then had to drop one, and it might be an acked one. Release 0.4 answered with one patch for each way to lose:
seats with rivals, former tenures, offers that were put off, replacements, votes at sealing, a prevailing sealer, retries sent to the copy again, and a loss in the catalogue.
Three known issues were left, the simulation's oracle had three excuses for lost acks, and two such slots nine minutes apart named 5,402 windows as lost.

## The options

| Option | Verdict |
|---|---|
| Go on choosing one | Every rule needs a fact that no disk has: which reading was acked |
| A producer id in each frame, and the lower one counts | A clone has every secret and counter of its original. And an acked reading would still not count |
| Keep both, and let an owner take any second reading | One stolen key could fill a disk, and a pair of twins would double its power for ever instead of for a failover |
| **Keep both in a union. An owner still refuses a second one** | Chosen. Nothing is decided, so nothing waits |

## What had to be settled

**The fingerprint** is the one that sealed files always had, which covers time and values. So seals in old catalogues still hold, and there is one hash in place of two. It made the sums in marks and the checksums in offers needless.

**A ledger has bits and no values,** so it can't tell a second reading from a retry. Only the log can, on its own thread and a little later.

- The first plan had the log report each extra reading, for the ledger to add. It fails after damage: the ledger has counted X, the log has lost it and takes Y, and when X returns it is the extra one, and counts twice.
- So the ledger appends the readings whose slots are free, and gives the whole block to the log to unite. Whatever the log then gains is news to the ledger, which counts those windows again from the log's blocks and those still on their way there.
  That is idempotent, and needs no case for damage. A window is not taken as agreed while a block of it waits to be united.
- Uniting on a reader's thread would keep it from delaying commits. But an ack may depend on it, so each barrier would have two parts. It was not built.

**Sealed files** keep their format. A packed block has one reading for each slot, so a feeder's 10 s with a conflict are sealed as an ordinary block: 2.9 bytes a reading instead of 1.7, for that block alone.

**Old blocks are converted as they are read.** Keeping their old fingerprints in the ledgers was weighed. But a block that one gateway has re-encoded in part would then never agree with the other's original.
The cost is a slow first start, of a decode and an encode (about 30 ns) for each of up to three passes over the log. That figure is from the benchmark, and no large upgrade was timed.

## Uniting

A profile of an overloaded cluster had 30 to 40% of a core in comparing rows, on the thread that commits. The coordinators took that for a slow disk and moved more feeders.
Now a plane is known if the fingerprints of the readings in its slots add up to its own, which needs no decoding of the offered block, and none at all if the planes are cut alike.

`cargo bench -p nordlicht-store --bench blocks`, 1,700 seats, in ns a reading. These are the ranges of two alternating runs of the dev profile, on a busy machine.

| The log has | 0.4 | Now |
|---|---|---|
| The very blocks | 2.0 to 2.6 | 3.9 to 4.6 |
| The same readings, cut differently, as after a failover | 65 to 68 | 15 to 17 |
| Two thirds of them | 106 to 117 | 81 to 83 |

Within the horizon the last row doesn't occur, since the ledger has appended the new third. Subtracting through a hash set of rows took 100 ns there, and a merge of sorted rows replaced it.
Spans with equal readings are also no longer fetched just because they were cut differently. The writer says when it is uniting, and that time is left out of the commit time.

## Cost

Encoding went from 15 to 18 to 20 ns a reading in that benchmark, since the hash now waits for the values. A plane has one more varint. A window with a conflict has too much power, and says so.
A reading that was refused for a taken slot may still count, if an earlier owner had saved it.

## Tests

`store/tests/conflicts.rs` and `legacy.rs`, `a_ledger_counts_what_its_log_holds_while_uniting_lags_and_after_a_restart`, and `rig/deterministic/tests/twins.rs`.
The oracle now demands every acked reading on two disks and in the totals, no `stale` window after recovery, and no loss at all.

Of 1,500 seeds with twins, one failed, on the new oracle's own fault: it didn't know that a second interval is refused. 190 of them kept two readings for a slot.

Of 1,200 seeds in a row, seed 20935 left an unacked reading on one disk. A paused owner woke, answered its successor's comparison of all windows, and only then committed its intake, still without the new map.
The code for rivals had committed the intake at that moment, and had been deleted as if that were all that it was for. It would not have covered readings taken a moment later.
Now an owner that has heard a successor names all its further windows to it, as one that hands over does.

## On real processes

A second reading of the change played 24 Python devices at 25, 50, 100 and 200 ms, a third of them changing their interval between windows. Their batches were shuffled, repeated readings, and overspent the credit.
A twentieth of their datagrams and a tenth of the acks were lost. Each device's pages, every window's count, devices, conflicts and power, and the export's count were compared with what was sampled. Each is one run.

| Run | Acked | Missing, doubled or invented | Windows that differ |
|---|---|---|---|
| Backlogs of 4 to 12 s across a move to another feeder, a killed owner, a paused one, reboots, and a crash of all gateways | 24,365 | 0 | 0 of 906 |
| Twins of 12 devices, a killed pair and a paused owner | 16,599 | 0 | 0 of 818, with 67 conflicts |

No ack had a wrong fingerprint, and no nonce came with two plaintexts. Thirteen kinds of bad batch got a refusal or no answer. A cluster of 0.4.0 with 600 devices gave the same 24,000 rows and windows after its upgrade, and its gateways fetched no block.

**Refused and counted.** Of 7,449 refused readings in the run with twins, 97 counted in the end. That is to be expected where a pair saves a reading and dies before its ack arrives, and the successor gives the slot to the twin.
To end it, an owner would have to hold its refusals until every former holder is back, which is the wait that this design deleted, or take any second reading meanwhile, which doubles a twin's power for as long as a gateway is away.
The device forgets the reading either way, and the window is marked. So it stays, as a stated limit.
