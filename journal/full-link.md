# Retries on a full link

## The problem

Credits follow a gateway's CPU. Behind a link with 35% to spare, an outage of 3 s took 20 s to drain, where the link would allow 8.6
([machines-at-full-size.md](machines-at-full-size.md#retries-keep-a-full-link-full)).

A datagram that the link drops costs it nothing. Only duplicates do, and nearly all were the repeats of a device's oldest gap. Those exist because a fleet always has
some reading that is lost twice, and they go in every window until the ack comes, so two or three of each are wasted.

## The signal

An outage leaves one gap in a device's backlog. A full link leaves several, with acked readings between them. Two such gaps among the last 20 readings are rare on a mobile link that loses 1%,
and common at 20%. The device needs no counter for that, and no new field in an ack.

## Tried

`drills/full-link`, with 60,000 devices, one run each, on a machine that was busy with builds. Seconds to drain, and the megabytes that crossed, of which about 443 are needed:

| Design | 135%, 1 MB queue | 135%, 4 MB | 180%, 1 MB |
|---|---|---|---|
| Before | 17.3 (482) | 26.5 (520) | |
| No repeats while full, and one retry in as many windows as there are gaps | 16.4 (450) | 15.7 (456) | 11.8 |
| No repeats while full, and each gap halves the credit, down to one | 14.0 (453) | 15.1 (456) | 8.9 |
| **The same, and no repeats of a gap that is longer than one ack** | 13.7 (455) | 13.3 (456) | 9.3 |

The first left the link idle: a device learns of a loss 1.2 s late, and then holds back for 4 s.

That missed the goal of 12 s. At 180% the load was back to normal after 5.5 s, and the other 3 were a tail: the last readings, lost two or three times, each waited 1.2 s for their next try.

## Without the wait

All three designs kept the wait of 1.2 s, and the repeats that made up for it. Neither is needed. A commit acks all that came before it, so a reading is lost as soon as one
sent with it or later has its verdict, as in RACK (RFC 8985). That takes 0.2 to 0.7 s, and wastes nothing.

The same drill cut to 24 s, at 135% with 1 MB, several side by side on a busy machine:

| Design | Drain, s | MB | Datagram trains dropped |
|---|---|---|---|
| The third design above | 14.6 | 316 | 5,900 |
| No wait, and the rest as it was | 12.4 | 309 | 7,200 |
| No wait, and repeats only of readings over 1.2 s old | 12.5 | 314 | 7,400 |
| No wait and no repeats; gaps halve the credit, down to 1 | 11.8, 12.1 | 306, 309 | 6,600, 3,800 |
| Down to 2, and no memory of a full link (ba3a777) | 11.1, 11.7 | 310, 312 | 6,600, 6,500 |
| **Down to 3** (5299974) | 10.0, 10.3, 11.1 | 321, 316, 315 | 6,900, 6,800, 7,000 |
| No back-off at all | 9.7, 10.4 | 307, 310 | 9,500, 7,000 |

Holding back only ever cost time, since what a link drops is free, and a device that holds back leaves it idle near the end. The halving stays because votes share that link, and
a credit of 12 would offer it ten times what it carries. Its effect on the votes was not measured.

The rule is now one sentence, with no state of its own. I had suspected the back-off for a storm that never drained, and was wrong: see [overload.md](overload.md#a-flood-made-every-device-a-suspect).

Batches have since replaced the halving: see [protocol-3.md](protocol-3.md#retries).
