# An owner that was cut off kept 0 MW for good, and megawatts died with both owners

**Found by** a review of the answers, in 0.3.0.

**Shown.** After a cut from the gateways, one owner said 0 W and the other 57 kW, for good. With both owners gone, the time stayed null.

**Cause.** A chunk's summary counted balances, and not how much they knew, so an empty one equalled a full one and was never fetched. The reader looked at the disk only if memory had no balance. Gateways sent each window of power once.

**Fix.**
- Balances are ordered by the devices that they cover, then by their commands, and the summary weighs them so. The reader takes the greater of memory and disk.
- Gateways keep what they have sent for 10 minutes (`live/power_log.rs`). An aggregator asks all of them again for each 10 s in which it lacked a feeder, or learned of a command late (`balancer/missed.rs`).

**Tests.** The aggregator's `power::an_owner_that_was_cut_off_from_a_gateway_gets_the_megawatts_from_the_other`, which came with the report as a failing test, and `power::they_come_from_the_gateways_if_both_owners_were_gone_or_cut_off`, which needs the new messages and was not run on the old code.

**Cost.** By arithmetic, 100 to 300 kB of a gateway's memory for each feeder. A region with a silent feeder has each window of power sent once more.

**Left.** Megawatts are not saved with the readings. They stay null or partial, and marked, if no owner heard a gateway before it restarted, if both owners were gone for over 10 minutes, or if both lose their disks. Headers written by 0.3 keep their old summary until the file is rewritten, so zeros from before the upgrade show as null and are not fetched.

**Not tried.** They can't be counted again from what is saved: they need the devices' headroom reports, which no disk has, and the commands, which only the owners keep beyond 10 minutes.
So a fix is a third copy. Gateways could seal their windows of power beside the readings, which by arithmetic adds 2 to 4% for a feeder of 1,700 devices, and far more for small ones.
That takes a new stored form with its own replication and retention, and would still lack `asked_w` and the stops that make a reserve 0. Copying history files into the archive would have all of it, but only where there is an archive.
