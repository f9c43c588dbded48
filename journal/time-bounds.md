# Cluster time has bounds

**The problem.** A node's first cluster time is the middle of a round trip of up to 500 ms. Behind a link that is slow in one direction it stays up to 250 ms wrong, and no measurement of that link can tell.
Nodes compared their times as if they were exact. So [an older resume undid a stop](bugs/misled-aggregator-lets-old-resume-undo-stop.md), and [late words passed for fresh](bugs/misled-gateway-shows-short-windows.md).

| Option | Verdict |
|---|---|
| Start no clock from a slow round trip | A node on a slow link would never start. Drift widens the error of any other too |
| Bounds alone: the sender states its earliest time, and the receiver takes its latest | Right, and chosen for orders, which need coordinators anyway. But without coordinators the two bounds part by 4 ms a second. Every window would be `stale` after about a minute, and every token refused after about 20 |
| Bounds that stop widening while no coordinator is heard | Wrong once two clocks have really drifted |
| The receiver measures each sender's cluster time by round trips | A step of the sender's clock makes late words look fresh until the next round trip |
| The sender states the receiver's monotonic clock, as last heard | Needs no coordinator, and bears any step. But it is missing at first, and too old if only the way to the sender is slow |
| **Both, and the later counts** (`core/src/member/dating.rs`) | Chosen for what aggregators are told |

The figures of the rejected options are computed from the drift that safety assumes, and were not measured.

| Comparison | Takes |
|---|---|
| `Cluster-Time`, the arrival of an undated order, a coordinator's overview and report | The earliest time |
| The date at which a coordinator carries an order out, a token's expiry, whether a view has every order, `settings_stale` | The latest time |
| A gateway's stream and reports, and the reports that vouch for tokens and the roster | The aggregator's monotonic clock. They are a `Mono`, so comparing one with cluster time doesn't compile |

**Cost.** Each aggregator sends each node one small datagram a second. Each `Publish` and `Report` ends in about 25 more bytes, which older nodes skip. Behind a link of 0.4 s, `Cluster-Time` is up to 0.4 s old,
so an order that was decided just after another's gets 412. Windows of a gateway that is heard over 0.3 s late are `stale`, as they already were if the clocks were right.

**Left.**

- A relay whose vague time is behind learns a better one from its devices. [If it is ahead](bugs/misled-relay-misdates-readings.md), or [without running devices](bugs/misled-relay-misdates-first-devices.md), it still misdates readings by up to 250 ms.
- An order without `Given-At` or `If-Match` had only the earliest date, until [its coordinator got both](bugs/misled-aggregator-lets-order-be-overtaken.md).
- Controllers age gateways' loads, and aggregators rank each other's answers, by their plain times, with margins of 200 ms and more.
