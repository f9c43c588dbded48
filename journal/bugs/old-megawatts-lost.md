# old-megawatts-lost

**Found by** a reader of the manual, which listed it as a limit.

**Shows:** with both aggregators' disks lost, the readings and windows come back, but commands and megawatts of over a day ago don't, although there is an archive.

**Cause:** gateways and controllers keep [their third copy](megawatts-lost.md) for a day, and the archive gets none.

**Fix:** each owner puts its regions' commands and megawatts into the archive once they have left memory, and fetches those that it lacks (`aggregator/src/history/mirror.rs`). They expire with the archive's readings.

| Choice | Why |
|---|---|
| Only those of the 200 ms windows | History adds the coarser ones up from them, and the windows' totals come from the readings |
| An object for each region and hour, written anew every ten minutes | One for each chunk would be 100,000 objects a day in the hourly listing |
| Its name has the weight by which owners already compare chunks | Owners that agree share the object. Those that don't, merge before they replace |

**Cost:** by arithmetic, a few MB an hour for each region. After an upgrade, each aggregator reads its history once. Until the archive has answered, the lost time shows as a gap.

**Left:** without an archive there is no third place to keep them. A rebuilt cluster [didn't fetch them](rebuild-loses-megawatts.md) at first.

**Tests:** the case `old-megawatts-lost`, which can't wait a day and so deletes the third copies itself, and the test in `mirror.rs`.
