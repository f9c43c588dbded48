# Acks that repeat

## The problem

An ack named the two readings of one commit, and nothing else. So a lost ack caused a retry, and the gateway had to find that very reading in its log before it could ack it again,
since a second device with the same id may have filled the slot. In calm 0.2% of readings came again, but nearly every commit had one, and decoding its blocks took a ninth of a gateway's time.
In `drills/storm.toml`, 3 s of lost acks made 4.5 million duplicates. They queued for searches that rested nine times as long as they ran, and the readings that were really lost waited behind them.

Whatever a comparison finds, the device forgets the reading. It only decides between "saved" and "refused". And the device has the values, so it can do the comparing.

## The options

Memory is for each device of a gateway's own. Only the last was built; the second had been prototyped.

| Option | Memory | Verdict |
|---|---|---|
| Save a duplicate again, since a feeder's readings are a set | None | Uniting is a search of the log, on the thread that commits, and on two gateways. Without uniting, a log has readings twice and a twin doubles its power for good |
| Each ack repeats the last 32 windows, from a ring of prints | 128 bytes, and 1 kB on a feeder with one device at 25 ms | The device needs the same ring. It covers only 0.8 s at 25 ms, and an older duplicate still needs the log |
| A print of every reading of the horizon | 12 kB | 3.6 GB for 300,000 devices |
| A cache of prints, loaded from the log on demand | Bounded | Cheap only if a feeder's devices resend in step. A lone device makes it decode 1,700 readings for each of its own |
| A short print of each window in the ack | 64 bytes | Needs no state on the device. But at 16 bits a twin gets a false ack every 4 hours |
| **One sum for each seat and fixed stretch of 25 windows** | 512 bytes for the whole horizon, and up to 384 more after a flood of duplicates of every age | Chosen |

Fixed bounds are what makes it cheap. The gateway's sum only ever grows. And readings leave a device's backlog in order, so the library needs one sum for those that have left: 5 bytes, which fitted into padding.
An ack has two stretches, so that it reaches at least 5 s back. Their bits are not stored at all. A commit transposes them from the ledger, 64 seats at a time.

## What had to be settled

- **The ack keeps its exact part,** and so grew from 42 to 58 bytes. A rebooted device can't match a stretch that has readings of its earlier boot, and neither of two twins can.
  A device takes over any summary that covers nothing which it still awaits, so after one ack it can match the rest.
- **The log can't go entirely.** I first hoped that a device could call an unmatched reading refused. But a device that reboots and loses its first ack would then report saved readings as refused. So a reading that comes
  again after its summary is looked up. A flag from the device was weighed for that. Counting on the gateway needs no rule in firmware, and keeps firmware that ignores summaries working.
- **Two disks.** A window is known to be on two disks if its published total has all of the ledger's readings, so that needs no new state. The others' marks go with the commit. Acks used to be sealed at the commit, and now are as they leave, so that a summary can still be taken out.
- **The hold on a backlog's first acks** would have been undone by the next live ack. Withholding that stretch from the whole feeder was simpler, but in a storm every feeder has a device with a late reading, just when the summaries matter. It is withheld by seat.
- **A new owner** reads its sums from the log. Having the copy keep them would cost it a decode of every block, or 2 more bytes a reading between sites, where a reading takes 2.9.
- **Under 200 ms,** a bit stands for a whole window. If a reading is missing there the fingerprint differs, and the device resends. A bit for each slot would take 50 bytes.

## What failed

**No retries in the first 5 s of a silence starved twins.** A device that loses every slot to its twin hears nothing, since its live readings were dropped unopened. It had lived on the probes that began after 1.2 s.
Ten of the simulation's 13 tests of twins failed. Now a duplicate from another address is looked up at once, a seat that has had a rival skips the summary's round, and a device that has stopped sampling sends an old reading in the place of each new one.
The first of those alone mended none of the ten.

**Saving the credit up for batches slowed duplicates down.** At a credit of 1 a device sends 16 readings every 3.2 s, and one answer settled only 50. So every four duplicates now earn two more stretches.

**A hash alone could hide a lost reading.** Under 200 ms only the sum shows that a window lacks one, so a lost reading whose print was 0 was taken for saved. With 100,000 devices at 25 ms and 1% loss, that is one in 30 hours.
A second reading of the code found it, by running the hash backwards. At those intervals a print's low byte is now 1, so the sum also counts. A byte of its own would have kept 32 bits against twins, for 2 more bytes in every ack.

**A flood of replays was opened, and then disputed.** The replayed readings are recent, so the next live ack answers them anyway. A seat now remembers a hash of the address that its acks go to, and such a duplicate from there is shed unopened.

## What each change gained

Small drills had three or four gateways, on four cores of a crowded Xeon. The simulator was late, so all are void, and each is one run.

| Change | Drill | Result |
|---|---|---|
| Summaries | The storm with 200,000 devices | Ack p99 3.5 s, window age p99 2.1 s, drained at once. 0.4 had taken 10 s and 9 s with 400,000 |
| Shedding replays, and dense live acks | The storm with 240,000, during the flood | Decrypting fell from 16% of the gateways' time to 10%, and reading the log from 5.2% to 1.9%. The flood took 1.6 times the calm load, where it had taken 2.0 |
| Batches from a saved credit | 150,000 devices, after a pause of 30 s | About 260 ns for an old reading, against 430 for a live one. It was not timed without |

`drills/storm.toml` at full size, on 32 EPYC cores, three runs each. The first two rows were timed alternately, and so were the last two.

| Build | Ack p99, s | Drained after, s | On one copy, s | Million readings a CPU-second | Verdict |
|---|---|---|---|---|---|
| 0.4 | 17.4, 14.8, 11.4 | 11.5, 9.7, 6.6 | 6, 7, 9 | 1.25, 1.33, 1.56 | Passes |
| Summaries (d5697566) | 21.2, 13.6, 10.9 | 21.6, 16.0, 11.9 | 14, 5, 14 | 1.24, 1.33, 1.31 | Safe, but stale for too long |
| All of the above, and the first budget (95146b17) | 27.8, 21.4, one cut off at 90 s | 25.8, 31.4 | 51, 46 | 1.33, 1.29 | The same |
| That, with commits every 600 ms | 25.2, 23.1, 24.2 | 21.1, 19.7, 22.6 | 45, 45, 35 | 1.35, 1.31, 1.36 | The same |

**So the aim of 3.5 s and 1 s was missed at full size.** I had taken the duplicates for the whole cause, as they are at a third of the size. At full size each of three gateways is offered 20 million frames a second, and they used 0.7 to 1.0 cores each throughout the flood.
Most likely the kernel then drops live readings with the replays, which makes a real backlog of the whole fleet. Why that drains so slowly is untraced: no profile was taken at that size, and a small drill with a backlog of 5 s drained in 4.
One suspect is that new copies caught up only with what the backlog left of the budget, while no duplicate can be acked before they have. The largest gateway grew by at most 220 MB in the last two rows.

A storm of 110,000 devices shows the threshold. With the gateways sharing their core with five busy loops, the ack p99 was 3.4 s and nothing was left to drain. With ten, it was 12.2 s, and 8.2 s to drain.
So what is missing is the capacity to read the flood, about 25 ns for each of its frames. `take_slot` has a quarter of that profile, and two fifths of it are two cache misses: a seat's state, and its headroom.

## Fewer acks

Commits every 600 ms make a third fewer acks. In the storm's first 4 s the gateways then used 1.59 to 1.63 cores, against 1.73 and 1.90: about 11% less. Sealing, drafting and summarising acks are about 13% of a calm gateway's profile, without the kernel.
It was not kept. Every window and ack would come up to 200 ms later, and live readings took 10 to 11 s after the last fault to be acked within 1 s again, where they had taken none. One lost ack would also be a silence of 1.2 s, after which a device asks for its route.
The experiment changed four constants: `COMMIT_PHASES`, the budget's `BEATS`, and the two in `feeder/copy.rs` that depend on them.
