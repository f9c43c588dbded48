# pause-in-tick-drops-gateway

**Fixed. Found by** `drills/overload/pause.toml`, with 972,000 devices at a load of 74%. Release 0.5.1 has the same code.

**Showed:** after a pause of all three gateways, one sent no heartbeat for 1.1 s and lost its 60 feeders. In all 156 owners moved, 632 answers were needlessly `stale`, and the backlog took 44 s to drain.

**Cause:** after a long tick, other work gets as long, so that [slow beats](tenfold-devices-stall-gateway.md) can't take all the time. A pause that struck within a tick counted as a tick of 10 s.
The next one, with its heartbeat, then waited until the thread had emptied its full sockets. That is read from the code: the run's logs show only the late heartbeat. The simulation pauses a gateway only between its turns.

**Fix:** other work gets at most 200 ms between two ticks. The coordinators wait 500 ms for the last of the gateways that return together.

**Cost:** ticks that really take over 200 ms leave other work under half of the time.

**Test:** `a_pause_within_a_tick_does_not_put_off_the_next_one_for_as_long`.
