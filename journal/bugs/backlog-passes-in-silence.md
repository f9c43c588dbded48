# backlog-passes-in-silence

**Fixed.** Found by a new user's trial.

**Showed:** one feeder was offline for 60 s. Adjoining exports, 5 s behind, all exited 0 without a warning, and lacked 259,569 of 1,385,352 readings that were acked later.
The live stream never sent the last revision of 266 of 450 windows, since it carries only those of the last 10 s.

## The export

See [caveats](../caveats.md). A range that is not `final` is named in the file, and the export warns with the number of devices that its windows lack.

## The stream

| Option | Verdict |
|---|---|
| Carry every late revision | Older chunks are packed, and each stream would unpack those that changed, five times a second. A large fleet always has backlogs of all ages, so that is most of 10 minutes for each event |
| Owe them like stale marks, at a bounded rate | The asker knows only regions, so one feeder's backlog would repeat 200 feeders. It also needs the same word after a failover |
| **Name their time** | Chosen. A counter for each row of a chunk, 200 bytes, is compared with the view that the stream last had |

None was timed. The event's `revised` has one range for each region. Without an earlier view, as after a failover or a skip, it covers all that can have changed since the stream last had news.
It travels as the gap of the owner's answer, so no message between aggregators changes.

**Left:** a stream of one feeder is also told of its neighbours' revisions. While 0.5.1 owns a region, nothing is named.

**Tests:** the case `backlog-passes-in-silence`. With 0.5.1, 15 of 15 last revisions went unnamed, and the export lacked 146 of 300 readings. `a_stream_is_told_of_revisions_that_are_too_old_for_it_to_carry` has the ranges.
