# An ack for every second commit

## The problem

A device got an ack of 58 bytes for each commit, every 400 ms. Drafting and sealing those was 13% of a gateway's profile, and a direct device took 2.5 datagrams a second for them.
Since [acks repeat](repeated-acks.md), fewer would do. But a device takes 1 s without an ack for a failure: it joins the fallback, reports its headroom again, and counts as unheard.

## The options

| Option | Verdict |
|---|---|
| Commit every 800 ms | It would also halve the cost of each commit. But the window age p99 is 0.7 s already with 2 million devices. Not built |
| Ack every 800 ms, and let devices wait 1.8 s | A lost ack would go unnoticed. But a failover would take up to 0.8 s longer, and an overload among unheard devices would outlast its 2 s. Not built |
| Leave a commit's acks out, and let the next summary cover it | Twins and rebooted devices can't match a summary, and would resend half of their readings. Not built |
| **Let an ack wait for one commit where neither loss nor delay is likely, and name both commits' readings** | Chosen. Firmware changes nothing |

A device can't tell a lost ack from a dead gateway without waiting longer. So one lost ack now costs a join or two and a headroom report, though no retry. On links that lose 10%, that would look to the coordinators like
8% of a feeder deserting its owner, by arithmetic, and they move a feeder at 10%. So a seat that has missed a reading gets every ack for 10 s. A link that loses only downwards escapes that rule.

An ack that names two commits leaves only if both were saved, and the copy has not restarted between them.

## What failed

- **All feeders skipped the same commit,** since they had been opened together. Acks then swung between 410,000 and 630,000 readings a second. Half of the feeders now start on the other turn.
- **Prompt commits were not enough.** Heirs that drain a backlog begin their commits late, though each is then saved promptly. In the simulation of heirs at 85%, live readings were acked within 1 s again only after 4.4 and 6.0 s in two seeds of eight,
  where the limit is 3. Acks now wait only while the budget affords everything. So a saturated gateway gains nothing.

| Simulated | Before | After |
|---|---|---|
| Heirs at 85%: live again after, s (16 and 24 runs) | 1.6 to 2.8 | 1.4 to 3.0 |
| And drained after, s | 8.4 to 11.8 | 8.0 to 11.8 |
| One of three lost at 30%: live again after, s (12 seeds, before the last rule) | 1.2 to 1.4 | 1.0 to 1.4 |
| A pause of 10 s at 70%: drained after, s (the same) | 28.6 | 28.6 |

## What it gained

Drills of 15 s had four cores of a busy Xeon. The earlier build is b798bb20, so other small changes lie between the two.

| | Before | After |
|---|---|---|
| Gateway, ns a reading, 240,000 bundled devices, one run | 247 | 236 |
| Gateway, ns a reading, 8,000 direct devices, three runs each, five of the six void | 4,940 to 5,340 | 3,930 to 4,310 |
| Ack p99 in the first, ms | 522 | 901 |

With 2 million devices on 32 cores, three runs passed, with an ack p99 of 897 to 901 ms and a window age p99 of 677 to 713 ms.
Behind concentrators I had expected twice the gain. A commit whose acks wait still visits every seat.

In one drill of 40,000 devices with a killed gateway, the last reading over 2 s old had its ack 2.4 s after the faults, where the earlier build had none left. In another, of 100,000, neither had any.
