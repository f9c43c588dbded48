# Acks go first

## The problem

Three gateways on one core, offered twice what they could take, got 0.44 million acks a second to their devices, and counted 3.8 million readings as acked.
Each turn sent at most 1,998 acks, and then made two commits with far more. The queue reached 4 million and dropped its oldest, which no counter showed.

## The options

| Option | Verdict |
|---|---|
| Count the drops | True, but the work of saving is still wasted, and its devices send again |
| A larger burst | It only moves the load at which this begins, and keeps readings waiting in the socket |
| **No commit begins while acks wait** | Chosen. Patched into 0.4, it gave 3.7 million a second at twice and at five times the capacity, with an ack p99 of 3 s against 6 |

The queue is then bounded by the commits in flight, so its limit and its dropping are deleted. `readings_acked` rises when acks leave. `shed_acks` counts those of commits that failed,
and `shed_duplicates` now has the duplicates that a search of the log gave up.

The test is `no_commit_begins_while_acks_wait_and_none_counts_as_sent_before_it_is`.

One run of the result showed 1.5 million acks a second counted, and 1.8 million received. Those were rates between two scrapes, and counted an ack that is sent twice as two. So totals were compared instead:
with three gateways on one core and up to 6 million readings a second offered for 12 s, the devices got acks for 48,331,350 distinct readings, and the gateways' counters added up to 48.33 million.
The counter is right. The gap of that one run was not reproduced.

## A saved reading that was refused as too old

A device forgets a reading after 10 minutes, and a gateway refused it from the same moment, before looking at its ledger. So a last retry that was on its way just then was refused, although the reading counted.
A ledger reaches 40 s further back, so a reading whose bit is set is now treated as a duplicate at any age. `a_saved_reading_whose_retry_crosses_the_horizon_is_acked_and_not_refused` shows it.

## The heatwave

`drills/heatwave.toml` ended with 399 and 596 of its readings unacked in two of three runs of 0.4. The guess was the hold on a backlog's first acks. It can't be that:
an ack is held once, for 1 s, and is never dropped there, while the drill waits 30 s for the drain.

It did not show in six runs of 0.4 at a tenth of the readings: two with 40 hot feeders of 800 devices on four cores of their own, and four with five of 8,000 on crowded cores.
The counts are what one fast device samples in 10 to 15 s, so a single stuck device in 320,000 would fit, and would seldom show at that size. That is a guess too. It needs a run at full size, whose record lists the readings.
