# old-megawatts-lost

**Open.** The manual listed it as a limit.

**Shows:** with both aggregators' disks lost, the readings and windows come back, but commands and megawatts of over a day ago don't, although there is an archive.

**Cause:** gateways and controllers keep [their third copy](megawatts-lost.md) for a day, and the archive gets none.

**Test:** the case `old-megawatts-lost`. It can't wait a day, so it deletes those copies itself. Nine windows' megawatts and eight commands were then gone.
