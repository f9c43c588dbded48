# History came back slowly

**Shown.** After all aggregators had lost their disks, the past stayed refused. Windows that had passed the horizon while their holder was away stayed fallen for 12 s or more after its return. `final` once came 50 s late.

**Cause.** A recount took one chunk a round trip, and wrote a file even for an empty one. It began only once a chunk had left memory, 70 s after the horizon, and memory hid the disk until then. After a gateway's boot it waited for sealing. It never read the archive.

**Fix** (`history/recount.rs`).
- Up to 30 light chunks are asked for together, and a time without readings is one entry in the absences. Newer chunks don't wait for a long round.
- A chunk is settled from 40 s after the horizon, and the reader adds the disk's cells and its `final` to memory.
- After a start, and when a gateway returns, the chunks between the horizon and that point are counted too. Until sealing has caught up with a boot they are counted as `stale`, and no longer skipped.
- What stayed open is counted again as soon as it could get a better grade, whatever the reason was.
- The aggregator counts files that only the archive has (`history/archived.rs`).

**A bug on the way.** The first version skipped young chunks that were stored. After a power cut the outside check was then served an older revision as fresh. A start now waits for their count, and a saved row that is not final is `stale` while its feeder lacks readings.

**Tests.** The aggregator's `gaps::windows_that_passed_the_horizon_*`, `gaps::windows_that_memory_cannot_make_final_*` and `gaps::an_older_revision_just_beyond_the_horizon_*`, and `archived::tests`. They were not run on the old code. The drill of seed 710028 passes.

**Cost.** A start, and each return of a gateway, has the gateways count about 50 s of every region again. While the archive fails, what needs it is tried every 5 s.

**Left.** Chunks of a full fleet are still counted one at a time, with rests, so a month takes hours. An only owner without history refuses the missing times until then.
