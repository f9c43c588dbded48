# misled-aggregator-lets-order-be-overtaken

**Fixed. Found by** reading, while [cluster time got its bounds](../time-bounds.md). The manual then listed it as a limit.

**Showed:** an aggregator restarted while what it got from the other servers took 0.4 s. A droop without `Given-At` or `If-Match` succeeded there. A droop that had been decided 30 ms before, and was held up, then replaced it, 5 times of 5.

**Cause:** such an order arrives between the earliest and the latest that the time can be, and the log has one date for it. That was the earliest, which is right for judging the order, and too early for judging those after it.

| Option | Verdict |
|---|---|
| Log the latest | The order would replace one that was given up to 0.4 s after it, a stop too |
| Log both | A new format of the log, which ends the way back |
| Refuse undated orders at an aggregator with wide bounds | An aggregator on another continent would never take one |
| Count the order from when it is carried out, like a dated one | Of two orders that wait for an election, the newer would be refused |
| **The coordinator that proposes it checks the earliest against its own state, and logs the latest** | Chosen. The order's map version refuses it if another on its subject enters the log in between, and the aggregator then asks again |

The latest time travels in a trailer of the request. With an aggregator or a coordinator of 0.6.0, the order is dated as before.

**Cost:** at such an aggregator, the later of two undated orders within the bounds' width can get 412. The logged time is 10 ms before the latest, so that a sound aggregator's bounds never do that. Orders less than 10 ms apart count as simultaneous.

**Tests:** the case of this name, and `an_order_with_a_vague_arrival_neither_follows_nor_is_followed_by_one_that_was_given_meanwhile`.
