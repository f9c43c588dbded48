# misled-aggregator-lets-old-resume-undo-stop

**Fixed.** Found by an outside test of 0.6.0.

**Showed:** an aggregator restarted while what it sent to the other servers took 0.4 s. An operator took `Cluster-Time` from it, another's stop then succeeded, and only then was the resume sent.
It got 200 five times of five, and the devices gave their 60 kW again. `nordlicht resume`, started 0.1 s before the stop, also won five times of five.

**Cause:** the aggregator's time was 200 ms ahead, and it stamped replies with that.

**Fix:** `Cluster-Time` is the earliest that the time can be. [Cluster time has bounds](../time-bounds.md) has the options and the cost.

**Tests:** the case of this name, and `the_bounds_of_a_lopsided_first_time_hold_the_true_time`.
