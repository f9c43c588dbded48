# slow-start-after-clock-step

**Open**, as a limit of the design. It is not new: 0.3.0 showed it in 2 runs of 2.

**Found by** the outside check.

**Showed:** after a blackout of servers and devices in which the wall clocks stepped by an hour, the coordinators had not caught up 2 s after their start. Two disks
then filled, and no command was applied until one had room again. Devices were in their defaults, and nothing was lost.

**Cause:** not the election, which takes 0.3 s, and so not the history's first term. A coordinator's start enters the log with the time. The devices come on 1 s after the servers,
and after a power cut that seems long, relays listen for 1 s more for one that has kept its clock. So the time is known just as the disks fill.

**What failed:** listening for 0.2 s instead of 1 s (`SUSPICIOUS_WAIT` in `coordinator/src/coordinator/time/mod.rs`). The case then passed in 2 runs of 2. But the time is decided before the devices that have waited longest are heard:
two tests of cluster time failed, one with the time 8 s behind, which misdates readings. That is worse than a late start, so it was undone. Any shorter wait also only moves the moment at which full disks do this.

**Weighed:** entering the start at once, at a tentative time. The epochs beyond the cluster's true age must still be reserved once that is known, and that write meets the same full
disks. Granting without it would leave only one of the [two bounds on epochs](../../docs/concepts/safety.md#the-lease). Reserving ahead by the wall clocks would stop all leases for as long as those are wrong.
These were worked through, and not built. A restarted coordinator needs [a majority of working disks](../../docs/internals/coordinators.md).

**Why no fix ends it:** an earlier entry only moves the moment, since the disks can be full from the start. A coordinator that grants then can save neither its epochs nor its time.
After a second power cut with the clocks set back, it is in the very state from which it granted, and issues the same epochs again.

**Test:** `audit/cases/drills/seal-not-saved.toml`. The disks fill 0.6 s after the devices are back, and the case asks for an applied command in each region before they have room. With 1 s, and the audit's `commands_keep_coming`, it had passed in 4 runs of 4 on a crowded machine.
