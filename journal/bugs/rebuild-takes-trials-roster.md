# A rebuild gave a cluster's readings to the devices of its trial

**Open.**

**Found by** a tester of the operator's tools.

**How it showed.** A trial ran for long enough to archive a file. Its data folders were emptied and the cluster was formed again, by the steps in load.md, which don't mention the archive. Other devices were enrolled, and later every disk was lost.

`rebuild` called the archive complete, and exited 0. The new cluster had the trial's roster. A real device's 18 archived readings were served as those of the trial's device on the same seat, and the real one had none. The pages were `stale`, with the cause `lost`.

**Promise.** archive.md: a rebuild gives "the same keys, devices, settings and readings". The archive's README: "a cluster takes over only files that its own manifest lists".
The runbook's `ArchiveUnlisted` describes a cluster in this state, and one of its remedies is to rebuild. `status` shows nothing.

**Cause.** The second cluster's aggregators write no manifest or roster (`is_usurping` in `archive/src/upkeep.rs`), but its gateways upload (`Uploads::may_begin` in `coordinator/src/catalogue/uploads.rs`).
`rebuild` sees one life, and takes the files that are newer than its manifest for its own. [rehearsal-keeps-gateway-key](rehearsal-keeps-gateway-key.md) closed that way only for rebuilt clusters.

A rehearsed restore uploads without a manifest too. If `init` is given only the read-only key, it keeps the gateways' own key, and their files land in the real archive. In one run, a later rebuild didn't take those.

**Wrong guesses.** That a cluster which may write no manifest uploads nothing.

**Test.** The case `rebuild-takes-trials-roster`.
