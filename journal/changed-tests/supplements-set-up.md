# The set-up of the cases with a lost and supplemented file

`lost_then_supplemented` pauses a feeder's copy for 0.48 s before a power cut, so that the owner's log has all readings of the later file, and a few more.

**What was wrong:** the coordinators take a gateway for down after 0.5 s of silence, so they often gave the feeder a new copy just before the cut. That copy could save a commit which the cut took from the owner.
The lost file then had readings that no disk brought back, and the product was right to keep the loss. In two failed runs of `returned-readings-stay-marked`, the lost files had 333 and 345 readings, and the returning logs 325 and 339.

**The change:** the coordinators are paused with the copy. No demand, wait or workload has changed.
