# A rebuild gave a cluster's readings to the devices of its trial

**Found by** a tester of the operator's tools.

**How it showed.** A trial ran for long enough to archive a file. Its data folders were emptied and the cluster was formed again, by the steps in load.md, which don't mention the archive. Other devices were enrolled, and later every disk was lost.

`rebuild` called the archive complete, and exited 0. The new cluster had the trial's roster. A real device's 18 archived readings were served as those of the trial's device on the same seat, and the real one had none. The pages were `stale`, with the cause `lost`.

**Promise.** archive.md: a rebuild gives "the same keys, devices, settings and readings". The archive's README: "a cluster takes over only files that its own manifest lists".
The runbook's `ArchiveUnlisted` describes a cluster in this state, and one of its remedies is to rebuild. `status` shows nothing.

**Cause.** The second cluster's aggregators write no manifest or roster (`is_usurping` in `archive/src/upkeep.rs`), but its gateways upload (`Uploads::may_begin` in `coordinator/src/catalogue/uploads.rs`).
`rebuild` sees one life, and takes the files that are newer than its manifest for its own. [rehearsal-keeps-gateway-key](rehearsal-keeps-gateway-key.md) closed that way only for rebuilt clusters.

A rehearsed restore uploads without a manifest too. If `init` is given only the read-only key, it keeps the gateways' own key, and their files land in the real archive. In one run, a later rebuild didn't take those.

**Wrong guesses.** That a cluster which may write no manifest uploads nothing.

**Fix.** The archive can't know which of the two is the mistake, so it keeps both. Every cluster writes its own records once it has sealed a file, and none uploads before it has a manifest, which covers the rehearsed restore too.
`rebuild` asks for `--founded` if the last cluster was formed over an earlier one. A lost list no longer stands for files that are older than the founding.

Only refusing the uploads was weighed. The real cluster would then have had no archive, with nothing but an alert to say so.

**Cost.** A new leader starts no upload until an aggregator has been heard. After a cluster was formed by mistake and has run for 20 minutes, `rebuild` needs `--founded`.

**Tests.** The case `rebuild-takes-trials-roster`, which now goes on after the refusal, and `a_cluster_formed_anew_by_mistake_leaves_all_that_a_rebuild_needs`.
