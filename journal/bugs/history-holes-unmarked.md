# Holes in history looked as if the cluster had been off

**Found by** a review of the answers and stress drills, in 0.3.0.

**Shown.** An owner with a full disk, a stand-in for two absent owners, retention in any region but the first, and history that was still being counted again all gave pages with times left out. Exports of them exited 0.

**Cause.** A page couldn't say that it lacked a time. The export guessed from the start of region 0's range.

**Fix.** `WindowPage.gaps` names every time without windows. It is `unknown` unless there is evidence (`history/absences.rs`):

| Cause | Evidence |
|---|---|
| `off` | The catalogue has no file, tenure, loss or awaited gateway for the region in that time; or all holders counted no reading; or no device was enrolled |
| `deleted` | Retention's own mark |

The catalogue forgets with its retention, so the evidence is saved in `absences.windows`, and owners exchange it. A part that is `off` no longer makes a longer window `stale`.
An owner whose disk fails, hangs or has dropped a chunk answers 503 in place of a gap until it has fetched and counted again, and others prefer the owner without gaps. `export/src/expiry.rs` is gone.

**Tests.** The aggregator's `gaps::*`, which also demand that windows and gaps cover each range exactly once. They need the new field, so they were not run on the old code.

**Cost.** One small file. An outage from before 0.4 whose readings are deleted stays `unknown`, as does all time before the readings' retention once both owners have lost their disks.

**Files that turn up later.** A review of the fix found that a time which had been taken for `off` stayed so once the catalogue listed files of it, as it can after a restore.
The absences now name the sealed files for which they hold. Any other file withdraws `off` for its time, which is `unknown` until it has been counted. Owners merge their absences by the same rule,
so one that returns with its old word doesn't bring it back. The tests are `a_time_that_was_taken_for_off_gets_its_windows_once_the_catalogue_has_its_files` and
`a_file_that_turns_up_withdraws_off_at_once_for_good_and_for_both_owners`, which failed before. Counting every `off` chunk that has a file at each start was tried, and dropped for its cost.
