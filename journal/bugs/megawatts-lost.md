# An owner that was cut off kept 0 MW for good, and megawatts died with both owners

**Found by** a review of the answers, in 0.3.0.

**Shown.** After a cut from the gateways, one owner said 0 W and the other 57 kW, for good. With both owners gone, the time stayed null.

**Cause.** A chunk's summary counted balances, and not how much they knew, so an empty one equalled a full one and was never fetched. The reader looked at the disk only if memory had no balance. Gateways sent each window of power once.

**Fix.**
- Balances are ordered by the devices that they cover, then by their commands, and the summary weighs them so. The reader takes the greater of memory and disk.
- Gateways keep what they have sent for 10 minutes (`live/power_log.rs`). An aggregator asks all of them again for each 10 s in which it lacked a feeder, or learned of a command late (`balancer/missed.rs`).

**Tests.** The aggregator's `power::an_owner_that_was_cut_off_from_a_gateway_gets_the_megawatts_from_the_other`, which came with the report as a failing test, and `power::they_come_from_the_gateways_if_both_owners_were_gone_or_cut_off`, which needs the new messages and was not run on the old code.

**Cost.** By arithmetic, 100 to 300 kB of a gateway's memory for each feeder. A region with a silent feeder has each window of power sent once more.

## A third copy on the gateways

That left them null or partial if no owner heard a gateway before it restarted, if both owners were gone for over 10 minutes, or if both lost their disks. The readings can't give them: they need the devices' headroom reports.

**Fix.**
- A gateway writes its windows of power to a file for each 10 s, on a thread of its own, and keeps a day of them (`live/power_files.rs`).
- An aggregator also asks for each chunk that it has counted again, and at its start for those whose megawatts cover under 98% of their readings. It asks a gateway that was down once that is back.
- What memory can't complete goes to history, which adds the commands that it has on disk (`history/megawatts.rs`). So a rebuilt balance no longer outranks a stored one for its devices and then lacks its commands.
- A window of power says whether its region was stopped. Without the commands, a stopped region showed its full reserve.

A review of this fix found two holes. A start asked only for chunks with no megawatts at all, so it forgot what a gateway that was down still owed (`restart-forgets-owed-megawatts`). And with 100 regions the answers overran
history's queue, and were dropped with other jobs (`many-regions-drop-remade-megawatts`). They now have a queue of their own, and no old chunk is asked for while that is full.

**Tests.** `power::a_start_asks_again…` and `power::while_history_lags…` for those two. `megawatts_come_from_the_gateways_disks_after_a_blackout_that_takes_those_of_the_aggregators` on real processes, whose steps were the known issue's case. The aggregator's `power::they_come_from_the_gateways_long_after…` and `power::a_gateway_that_was_down…`, and those of `power_files.rs`.

**Cost.** A new kind of file. By arithmetic 15 to 40 MB a day for each feeder, at most a tenth of the free space, and two more syncs every 10 s. A region of which over 2% of the readings have no headroom, or come from fast devices, has a day of chunks asked for at each start of an owner, five a second.

**Left.**
- If both owners lose their disks, the megawatts from before the last day are lost, and the commands and `asked_w` from before the last 10 minutes. The same holds for a time in which no aggregator ran, once it is that long ago.
- A start forgets what an absent gateway owes of under 2% of a region.
- Where `windows_age_s` is shorter than the absence, retention can take the 200 ms windows before their megawatts come.
- Headers written by 0.3 keep their old summary until the file is rewritten, so zeros from before the upgrade are not fetched from the other owner.

**No small remedy** is known for the commands. A third copy on the gateways needs a new message from controllers, a new record, and a way to read it back. And a log counts as whole only by the coordinators' word of who could sign,
which they keep for 10 minutes, so that would have to be stored too. A longer memory in the controllers only moves the limit. Neither was tried. The lost time is named: the log has a gap, and `asked_w` is null.

**Not tried.** Copying history files into the archive would keep all of it, where there is an archive. It needs its own retention, and names that keep a rehearsal's files apart. It does nothing for a time in which no owner ran.

## The commands too

Controllers now keep a day of their logbook on disk, and aggregators ask for it with the gateways' windows. Fences prove it whole: see [reserve](../reserve.md).
`they_come_from_gateways_and_controllers_long_after_both_owners_went_with_or_without_their_disks` tests it. Megawatts that are older than a day still have only the two owners' copies.
