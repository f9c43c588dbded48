# rebuild-loses-megawatts

**Found by** the work on [old-megawatts-lost](old-megawatts-lost.md), whose fix left it.

**Showed:** a rebuilt cluster had its old readings and windows, but no command and no megawatt of that time, although the archive had them.

**Cause:** those objects are named by the founding, and a rebuild is a new one.

**Fix:** aggregators also read the objects of each life that their cluster descends from, and never write there (`archive/src/logs.rs`). A manifest names the life that it was rebuilt from, so a second rebuild finds the first life too.

| Choice | Why |
|---|---|
| Only up to the next life's founding | Beside a rehearsal the real cluster goes on logging, and those are not the rehearsal's commands |
| Not simply every older life | A trial or a rehearsal may have used the archive |
| Not relying on the copies that a rebuilt cluster uploads | Retention removes old 200 ms windows as soon as they are added up, perhaps before the upload |

**Wrong guess:** that they would be back within 20 s, as after the loss of two disks. The time that a rebuild has lost stays `stale`, so history counts as whole only 30 s after the start.

**Cost:** a field in the manifest, which 0.5.0 ignores. The inherited hours may be in the archive twice until they expire. The last 10 to 21 minutes had not reached it, and stay a gap.

**Tests:** the case `rebuild-loses-megawatts`, which failed without the fix. One test in `mirror.rs` and the last in `archive/tests/upkeep.rs` use the new code, and were not run without it.
