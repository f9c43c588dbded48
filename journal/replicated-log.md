# Two copies, counted once

## The problem

A reading must be fsynced on two machines before its ack, survive one gateway's disk coming back empty, old, torn
or corrupt, and count once across retries, reboots and changes of owner. Deduplication must reach back 10 minutes,
which is 12 billion readings, and a stored reading may take 4 bytes.

## Identity: (seat, window, slot), not (device, boot, counter)

We started from (device, boot, counter). It was dropped on paper, for two reasons.

- **Bytes.** A self-contained block holds about two readings of each device. The values take about 22 bits. A counter
  would add about 20 bits for each device and block, and a sample time 8. That is over 4 bytes before any overhead.
- **State.** Counters need a high-water mark and a list of gaps for each device, in the log and on the copy. Coverage
  needs a bitmap for each window anyway.

A second idea was to let each reading cover a span of time, and keep each device's covered intervals. It failed on
coverage: after a clock correction, intervals don't tell whether a device has a reading *in* a given window.

With one reading to a slot of cluster time, one bit is both the deduplication and the coverage, and the sample time
is nearly always the seat's phase, which costs no bits. Drills store 2.8 to 3.0 bytes a reading.

The price is on the device: it must never use a slot twice, across reboots too, without a clock in flash. So gateways
save nothing more than 500 ms ahead, and a device skips the first 600 ms after its boot.

## A set that only grows, not a fenced log

The plan was a log for each feeder, with an owner epoch, a durable fence on the other holder, and a step that unites
both copies before the new owner acks. Working through the damaged disks showed two difficulties. A log is truncated
to match its leader, and a torn or old disk looks like a legitimate shorter log, so the wrong side can win. And
uniting before acking makes every failover wait for the slowest repair.

Since identity doesn't depend on who received a reading, a feeder's data is simply a set, and any two copies can be
united at any time. Then:

- An ack needs two fsyncs and nothing else. Two owners at once are harmless.
- A total of a subset is still truthful, and the revision is the count of readings. The aggregator keeps the larger.
- Empty, old, torn and corrupt disks, lost messages and moves are all the same case: two sets differ.
- A duplicate needs no payload. It is acked when both fingerprints of its window agree.

Placement is then only a matter of efficiency and of convergence. The cost is that after a move three disks may hold a
reading until retention removes one, and readers must unite.

## What went wrong

Safety never failed in the deterministic simulation. Both bugs were in convergence, which is where this design moves
the difficulty.

- **Seed 1505.** A copy handed a feeder over, and the owner then came back empty. Nobody told the ex-holder, which had
  the only copy. Boots had been noticed through commits, which only current partners exchange. Now a starting gateway
  asks *every* gateway for offers until each has answered.
- **Seed 4999.** A gateway came back with a disk 12 minutes old. It kept its old ledger for 30 s, as it must after a
  long outage, and compared windows that its copy had forgotten. The feeder showed one copy for those 30 s. The copy
  now says where its ledger starts.
- Found by reading: a deposed owner's last commit lands on the copy, and the new owner compares only windows that it
  touched. The copy now volunteers those windows (`unshared.rs`).
- Three early failures were the simulation's own. It did not know that a power cut may *keep* an unsynced write, which
  the next start then fsyncs. It now reads what a power cut would leave after each start.
- **Retries on a timer alone** (1.2 s) left a million-device fleet with some reading older than 2 s at every instant,
  because 1% links lose two tries in a row. An ack for a newer reading now triggers a retry in every window.

## The length of a commit

| Commit every | Bytes a reading (synthetic) | Acks a reading |
|---|---|---|
| 200 ms | 3.80 | 1 |
| **400 ms** | 2.85 | 0.5 |
| 800 ms | 2.37 | 0.25 |

400 ms gives an ack p99 of about 490 ms. 800 ms would leave too little of the 1,000 ms limit for a slow fsync.

Sources: Kafka's `ProducerStateEntry` (it can't recognise a reading resent through another broker), JetStream's
duplicate window (one id for each message), and the Jepsen report on NATS 2.12.1 (damage to a minority's files lost
acked writes), all by way of the project's research notes. They were not opened again for this.
