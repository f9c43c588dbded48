# A move costs only what it must

## The problem

A drill with 14 gateways on four crowded cores fetched 10 to 50 readings for each one that it accepted, for half a minute. 0.5.0 did much the same.
In the [simulation](simulated-overload.md), the last restart of six gateways at 70% fetched 30 s of the whole fleet's readings, and united 12 s. Traces of both showed where the work went.

| Waste | Remedy |
|---|---|
| Gateways that waited for a core were taken for dead | [Heartbeats from another thread](bugs/starved-gateway-taken-for-dead.md) |
| A window or span that differed in one reading was fetched whole, and united. Each former copy's offer had such spans | A query names the blocks that its sender has, and the page leaves them out |
| A new copy fetched ahead of live readings | It has half of the spare time, and all that a backlog leaves. The newest span comes first, whichever source has it |
| It went on after the feeder had gone home | It drops those wants |
| Each commit of a handover spoilt the other owner's sums, so both read a whole stretch from their logs | The block is added to the sums |
| A feeder whose copy had died waited for its turn to commit. Its devices passed 1 s without an ack, and joined | It commits at once |
| A device joined again while its new owner's first ack was on its way | New firmware gives that owner 1 s |
| Half a second without spare time took the credit to 0.1, and it needed 2 s to return | It at most halves in a second |

## Each change's gain

Seed 1, one run each. Seconds until live readings are acked again, and until the backlog has gone. Each row has all changes above it.

| Change | One of 3 dies, 57% | One of 4 dies, 64% | Restart, 45% | Restart of 6, 70% |
|---|---|---|---|---|
| Before | 1.6, 8.6 | 1.6, 10.6 | 1.0, 5.8 | 7.0, 21.8 |
| The three changes to fetching, and the sums. They were not measured apart | 1.6, 8.0 | 1.6, 9.8 | 0.4, 3.6 | 0.4, 8.0 |
| The credit falls slowly | 1.6, 7.2 | 1.6, 8.6 | 0.4, 3.4 | 2.0, 7.2 |
| No second join | 1.6, 6.6 | 1.6, 8.6 | 0.4, 3.4 | 0.4, 7.6 |
| A commit at once | 1.4, 5.8 | 2.2, 8.4 | 0.4, 2.8 | 1.8, 6.2 |
| Due | 3, 5.9 | 3, 5.5 | 3, 3.4 | 3, 3.7 |
| Not kept: acks may wait during a backlog | 1.4, 6.2 | 1.6, 8.0 | 0.4, 3.6 | 2.2, 7.4 |
| Also, the credit aims at twice the spare time | 1.4, 5.8 | 1.6, 7.8 | 0.4, 3.0 | 2.0, 7.0 |
| Also, 99% busy, and repairs behind the backlog | 1.4, 5.2 | 1.6, 6.6 | 0.4, 3.4 | 0.4, 6.0 |

The last three rows still miss two targets, and would cost slack, traffic and time on one copy.

## Cost

- While gateways are saturated, a new copy takes longer. With no time to spare, it gets one old reading for each live one of its own feeders.
- A ledger keeps 8 bytes for each block. After any damage to its log, a gateway names no blocks until it restarts, since its ledgers may list what is lost.
- Links have two more messages. 0.5.0 drops `Held`, counts it as undecodable, and sends whole pages.

**Tests:** two bounds of `known_worst_day_collapses` are tighter, and the first row above misses both. `fetcher.rs`, `lacking.rs` and `summaries.rs` have a test for each of their changes, written afterwards.

## A lead that was none

A drill with a bypassed concentrator and a dead gateway had windows that were 73 s old at p99. A like one gave 80 s, though its ack p99 was 15 s. Streams revise only the last 10 s of windows, so the judge sees a later revision only at the drill's end.
