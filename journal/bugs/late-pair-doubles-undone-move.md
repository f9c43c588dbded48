# late-pair-doubles-undone-move

**Open. Found by** the work on [undone-move-doubles-readings](undone-move-doubles-readings.md), whose fix leaves it.

**Shows,** by reading: a restore undoes a move, within 10 minutes of the stop. The new feeder's gateways had stopped later than all others, and also start later. The moved devices' last unacked readings are then saved on both seats.
So are those of moves beyond the newest 16,384 runs of seats. The windows are `stale`.

**Cause:** the old seat refuses readings only up to the end of the logs that have been heard of.

**Weighed:** refusing up to the restore while any gateway is unheard costs the moved devices their whole backlog at nearly every restore. Holding the backlog until all are heard costs it if one is gone for good.

**Test:** none.
