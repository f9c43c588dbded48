# `final` windows lacked acked readings, or were revised

**How it showed.**

1. A new copy took 77 s to catch up, and 18 of 18 late readings were acked and missing from their `final` windows.
2. With the only copy down for 55 s, 90 of 111 `final` windows were revised.
3. A replaced pair went on acking into a span, and returned after the horizon. That span's windows were `final` without its readings.

**Cause.** `final` was an age and an unbroken stream. The owner's `uncompared` was heeded only to close a gap. A replaced pair's tenure ended by a timer, 10 s after the move.

**Fix.**

- A window is final in memory only if its owner has said, after the horizon passed it, that the feeder has nothing left to compare (`aggregator/src/finality.rs`). One that leaves the gateways' memory before that is counted again from their disks.
- An owner names the windows whose acked readings it can't publish for over 1 s (`gateway/src/withheld.rs`). Those are `stale`.
- A replaced pair's tenure stays open until one of the two is seen to have stopped: see [replaced-pair-acks-unseen](bug-replaced-pair-acks-unseen.md).
- A former holder that is away when its tenure is cut back becomes awaited for the 10 minutes before. It may have readings that were never acked, and would revise those windows on its return.

**Tests.** `aggregator/tests/aggregator/finality.rs`, and `a_replaced_pair_holds_every_new_window_until_one_of_the_two_has_stopped` in `coordinator/tests/machine/pairs.rs`.

**Cost.** While a gateway is away, the 10 minutes before it went don't become `final`, in any region, until it returns or is removed. The catalogue doesn't list awaited gateways by feeder.

**Left.** In the 30 s that a final window stays in memory, a gateway's silence can still make it show as not final for a moment. Its figures don't change.
