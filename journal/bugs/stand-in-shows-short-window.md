# stand-in-shows-short-window

**No bug of the product.** Seed 104022742 of the simulation showed it on 0.5.0, as the only one of 31,000.

**Showed:** after a blackout, an aggregator that stood in showed a window with no reading and without `stale`, although a gateway had published one "on time".

**Trace,** on 0.5.0:

| True time | |
|---|---|
| 9.6 s | Devices are heard, and cluster time steps 3.2 s forward, on every node but the feeder's owner |
| 9.64 to 9.76 s | The window of 6.6 s is shown empty. No reading of it has been acked |
| 9.80 s | The owner acks one and publishes it. Its own clock says 6.605 s. The check looks while that message is on its way |
| 9.84 s | Both aggregators show the reading |

The check takes a total for on time by its sender's clock. This one was a revision 3 s after its window, and live views may lag by that much. Standing in had no part in it.

**What could have been wrong** is a question about that time range. It waits, since a word counts from the time that it names: `a_question_waits_for_a_gateway_whose_time_has_yet_to_step_forward`.
The simulation's check is unchanged, so a rare seed can still fail it in this way.
