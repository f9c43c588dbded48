# time-wrong-after-blackout

**Found by** the outside check and a review of the coordinators, in 0.3.0.

**Showed:** votes that were 0.5 s late set cluster time back against right wall clocks. With wall clocks set back, valid readings were refused or
misdated.

**Cause:** votes overruled the wall clocks beyond 150 ms in either direction, though delay only makes them look old. And under 25 devices with the
time never counted, even when nothing else was known.

**Fix:** wall clocks of which most agree are believed up to 1 s ahead of the votes. Once they are disproved, the median of three or more voting
devices counts, up to 10 minutes beyond what is proven. Stolen keys gain nothing there that uptimes didn't give them.

**Tests:** `late_votes_overrule_only_wall_clocks_that_disagree`, `a_few_devices_that_kept_the_time_count_once_the_wall_clocks_are_disproved`.

**Cost:** wall clocks that are all wrong by the same, up to 1.15 s ahead, are believed.

**Left:** `dark-late-half` and `dark-waiters-back`. For the dates, the argument that no fix exists holds: until the late devices are heard, the run is
the same as one with a shorter power cut in which they are off, and by then the others' readings are acked under their dates. For the refusals it
holds only if time may never be ahead. Resuming 10 minutes ahead would give every reading a free slot, and misdate all of them by minutes for two
weeks. That was not done.

A second look found the argument sound, and tried one more way: stepping forward when a late device proves the time to be behind. That frees its slots, but every device that has been welcomed
is then behind by the step until its next hello, so its votes are stale for up to 20 s and the fleet falls to its defaults. That trades unacked readings, refused with a reason, for a loss of control. It was not built.

Seeds 11304762, 11504207, 21207602 and 23003037 show another way in: one gateway has lost its segment and the other's disk is dead as time resumes, so no log disproves the wall clocks. Waiting for every gateway would keep control off while one is away.
They are `known_time_wrong_after_blackout` in `rig/deterministic/tests/twins.rs`. With misdated readings allowed, the first two passed every other check.

In seed 23101817 time resumes 9 s behind. The backlog of a feeder that kept its time waits until its dates have come again, and so outlasts the run. With 6 s more the seed passes.

**In 0.5** the proof was checked again, and holds. Take a power cut of T seconds with right wall clocks, and one of T + d seconds with all wall clocks set back by d. No monotonic clock has run in either,
and every disk, wall clock and device shows the same. So no rule can date both rightly, and the promises assume right wall clocks after such a cut. Where the clocks *are* disproved, the coordinators know
that the time is only a lower bound. They now enter that in the map, and windows are marked `time_unsure` until cluster time agrees with the wall clocks again.

Seed 40242 has the same way in: one gateway can't read its disk, and the other has lost its segment. `time_that_resumes_too_soon_costs_no_acked_reading` plays all five seeds with misdated readings allowed.
Each keeps every acked reading on two disks and in the totals. They refuse 4 to 1,221 readings, and two of them end with conflicts.

The five seeds then turned out to be [rebooted-device-reuses-slot](rebooted-device-reuses-slot.md). `time_that_no_log_can_check_resumes_past_every_saved_reading` has replaced both of their tests.
