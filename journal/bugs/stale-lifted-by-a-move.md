# stale-lifted-by-a-move

**Showed:** the outside check, in 2 of 4 runs of its plans `final` and `mixed`. When a feeder moved from an owner that an aggregator didn't hear to its copy, short windows lost `stale` for up to 0.5 s.

**Cause:** an unheard owner cast doubt on the whole horizon, since it may be saving backlogs. An unheard former owner cast doubt only on its last second.

**Fix:** both do (`Feed::lacks_from`), until the new owner has compared and published. The same holds for a gateway that restarts after such a silence.

**Test:** `a_move_to_the_copy_lifts_no_doubt_about_the_backlogs_of_an_unheard_owner`, which failed before.

**Cost:** a failover that takes over 1.5 s marks the feeder's last 10 minutes until it is over.
