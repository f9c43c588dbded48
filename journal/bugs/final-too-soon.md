# `final` windows lacked acked readings, or were revised

**Found by** a review of the design, the outside check and a review of storage, in 0.3.0.

**How it showed.**

1. A new copy took 77 s to catch up, and 18 of 18 late readings were acked and missing from their `final` windows.
2. With the only copy down for 55 s, 90 of 111 `final` windows were revised.
3. A replaced pair went on acking into a span, and returned after the horizon. That span's windows were `final` without its readings.

**Cause.** `final` was an age and an unbroken stream. The owner's `uncompared` was heeded only to close a gap. A replaced pair's tenure ended by a timer, 10 s after the move.

**Fix.**

- A window is final in memory only if its owner has said, after the horizon passed it, that the feeder has nothing left to compare (`aggregator/src/finality.rs`). One that leaves the gateways' memory before that is counted again from their disks.
- An owner names the windows whose acked readings it can't publish for over 1 s (`gateway/src/withheld.rs`). Those are `stale`.
- A replaced pair's tenure stays open until one of the two is seen to have stopped: see [replaced-pair-acks-unseen](replaced-pair-acks-unseen.md).
- A former holder that is away when its tenure is cut back becomes awaited for the 10 minutes before. It may have readings that were never acked, and would revise those windows on its return.

**Tests.** `aggregator/tests/aggregator/finality.rs`, and `a_replaced_pair_holds_every_new_window_until_one_of_the_two_has_stopped` in `coordinator/tests/machine/pairs.rs`.

**Cost.** While a gateway is away, the 10 minutes before it went don't become `final`, in any region, until it returns or is removed. The catalogue doesn't list awaited gateways by feeder.

## `final` was withdrawn

**How it showed.** By a review of the fix: a gateway's silence made a final window in memory show as open or `stale`. If the silence lasted, it was saved so. A feeder's window could also be final while its
region's was not, and history keeps one grade for both.

**Fix.** A window is made final once, for the whole region, and its row keeps that grade (`Recent::make_final`).

**Test.** `a_window_that_was_final_stays_so_whichever_gateway_falls_silent`, which failed before.

## A restart took `final` back

**How it showed.** By the same review: a window showed as final up to 10 s before its chunk was saved so. An aggregator that restarted meanwhile showed it as open.

**Fix.** Only the disk makes a window `final` (`reader.rs`). Memory decides at an age of 620 s instead of 630, so that a whole chunk is saved by the time its first window is 630 s old.

**Test.** `no_restart_takes_final_back_even_with_every_other_node_away`, which failed before.

**Cost.** A window can be `final` up to 10 s sooner than before. An aggregator whose disk fails shows no new window as `final`.
