# enrolment-in-outage-stops-acks

**Open. Found by** an outside test of 0.6.0. The known limits had named it.

**Showed:** the streams between the coordinators and a feeder's second gateway stalled for a second or two. A device was enrolled and started, and all coordinators died.
The feeder's 8 old devices then got 11 acks of about 800 in 20 s. Acks return with a coordinator.

**Cause:** the owner has the new table, and takes the new device's readings into the same blocks as the others'. The copy saves no block with a seat that its saved roster lacks, and only coordinators hand out tables.

**Options,** none of them built:

| Option | Why not yet |
|---|---|
| The copy saves the block anyway | After a restore, a reading could be on a disk without its roster, and go to another device |
| The coordinators tell a roster's print only once all gateways have its tables | It shortens the race, and makes each enrolment wait for the slowest gateway |
| The owner takes a new seat's readings only once the copy has said that it has saved that table | The right rule. It needs a new field in the copy's answer, and a check in the intake's fastest path |

**Test:** the timed case of this name.
