# Bundles of 72 ms

## The problem

A gateway pays about 6 µs for a train, however short that is: the kernel's buffer, and the first miss of each of its feeder's tables. A concentrator sent one every 36 ms.
With a million devices on 2,400 feeders a train had 75 readings, so that was 80 ns for each.

## The trade

Each device still sends its reading as it samples it, and votes and hellos don't wait in these bundles. The concentrator holds twice as many bytes, at most 19 kB for each gateway, and makes half as many system calls.

| What waits | Before | With 72 ms | Its limit |
|---|---|---|---|
| Acks, p99 | 872 to 901 ms, in earlier runs | 905 to 918 in three runs | 1,000 |
| Windows, p99 | 658 to 713 | 652 to 689 | 1,000 |
| The readings in a feeder's load | | 18 ms older on average | |
| A window of power | Sent 100 ms after its end, when nearly all its readings are in | The same | |

The time between two acks doesn't change, so no device takes its gateway for silent any sooner. Nor is a reading resent, which takes 1.2 s.
An ack that [waits for a commit](rarer-acks.md) can now be just over 1 s old, if both its commit and its link are as slow as that rule allows. By arithmetic that is under 0.5% of such a device's readings.

| Option | Verdict |
|---|---|
| 50 ms, a gateway's beat | By arithmetic 56% of the gain |
| **72 ms** | Chosen. A feeder of 1,400 devices fills a train of 16 datagrams in that time, so larger ones gain less |
| 100 ms | By arithmetic 10 ns more with a million devices, and nothing with four. Each window of power would be sent twice |
| 36 ms, and the gateway reads only every 100 ms | Not built. Nothing would be later, but the kernel's part stays, and sockets would need 100 ms of room |

## What it gained

These are two profiles of gateways with 71,000 devices and 171 feeders each, on a Zen 4. The host withheld much time in the first, so the last row is given to scale by.

| ns a reading | 36 ms | 72 ms |
|---|---|---|
| The kernel, receiving | 46 | 29 |
| Splitting datagrams, warming feeders, setting up a slot | 27 | 12 |
| Sealing acks, encoding and drafting, which did not change | 28 | 22 |

Scaled, that is about 17 ns with a million devices, where 40 had been estimated.

## What went wrong

The deterministic test of a 10 s pause at 70% load then failed: live readings were acked within 1 s again after 4.6 s, where it had been 0.2, and the limit is 3.
I had judged the acks' slack by calm runs and by arithmetic. The test passes with "Let a commit take its old readings while the thread keeps up, and let no ack wait without slack" and the commits before it. Which of those mends it was not traced.
Acks and windows in calm were measured only with up to 71,000 devices on a gateway.
