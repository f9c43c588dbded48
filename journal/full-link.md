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

**The goal of 12 s is missed.** At 180% the load was back to normal after 5.5 s, and the other 3 were a tail: the last readings, lost two or three times, each waited 1.2 s for their next try.
That wait can't be shorter than a slow ack. Resending as soon as a later *retry* is acked might halve it, and was not tried.
