# Bundles of 72 ms

They saved a gateway about 17 ns, [made acks late under load](#what-went-wrong), and were taken back. They [returned with two mends](#the-second-try), because the worst day with 4 million devices fits its machine only with them.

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
An ack [waits for a commit](rarer-acks.md) only after one of at most 74 ms, where the limit was 110. So the oldest such ack is as old as before.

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

The deterministic test of a 10 s pause at 70% load failed: live readings were acked within 1 s again after 4.6 s, where it had been 0.2, and the limit is 3.
I had judged the acks' slack by calm runs and by arithmetic. The drills were void too: 17 ms late at p99 in sending bundles, against 2.25 for samples.

## The second try

**The void drills were the simulator's fault.** A device at 50 ms has two samples in a sweep. If the first ended its quiet, the second got an alarm that was already past, and missed the bundle.
The sweep now [takes that sample too](changed-tests/0.6-fast-devices-sweep.md). With that, the bundles and [the quicker turns](turns-that-follow-the-link.md), the worst day [passed four times of four](where-the-time-goes.md#all-three-together).

**The quicker turns had not mended the late acks, as we had thought.** They had only moved the failure to other seeds. Here are seeds 1 to 8 of three simulated overloads, and how many of them failed:

| Bundles, ms | A prompt commit, ms | Also | A pause | A surge | Heirs at 85% |
|---|---|---|---|---|---|
| 36 | 110 | | 0 | 0 | 0 |
| 72 | 110 | | 1 | 0, but seed 1 had failed a few commits earlier | 0 |
| 72 | 110 | A commit takes old readings only while the thread is under 164 ms behind, not 200 | 2 | 0 | 0 |
| 72 | **74** | | 0 | 0 | 1 |
| 72 | 74 | That 164 ms | 0 | 0 | 1 |
| 72 | **74** | **Relief leaves the heir room** | Seed 1 passes | Seed 1 passes | 0 of 12 |

The 74 ms give back what the bundles take. **That is not shown to be why the pause passes.** In its one traced failure no ack was waiting: a commit came 180 ms late, and its readings were still unacked 560 ms after that.
So a gateway that drains a backlog can still ack a few percent of a second's live readings late, and longer bundles leave it 36 ms less for that.

A wrong guess was that acks wait between two turns of a backlog, when the lane expects little. Ruling that out changed no figure of seed 1.

**The heirs' failure was an older flaw.** Relief could fill an heir right up to the 90% at which it counts as saturated itself. A feeder that was estimated at 4% of a gateway took its heir from 86 to 92%, so feeders moved again 11.8 s after the loss.
A move that takes a gateway over 80% must now stay under 90% at one and a half times its estimate. That factor is from this one trace. The price is that a gateway with only a few large feeders is relieved less often.
