# `export readings` exited 0 without whole feeders

**Found by** a review of the answers and the outside check, in 0.3.0.

**Shown.** With both gateways of a feeder away and the aggregators restarted, the export wrote the other feeders and gave no warning.

**Cause.** It counted readings against the windows, and took a `stale` window of 0 for the count to reach. It never asked the catalogue. A restarted aggregator also answered from memory alone, though its disk knew more.

**Fix.**
- `/v1/placement?from&to` names the feeders that are `lacking`. The export asks before and after its work.
- Every export and the report fail on a `stale` window, and on a gap that is not `off` (`export/src/omissions.rs`). They wait 30 s for either to end.
- Windows are tracked by feeder, so one region's windows vouch for no other.
- An export of commands fails on a gap of the log in which devices were heard.
- For windows from before its start, an aggregator takes the greater of memory and disk.

**Tests.** `omissions::tests`, `readings::check::tests::one_regions_windows_vouch_for_no_other_region`, the aggregator's `gaps::a_restart_without_the_gateways_shows_what_the_disk_has_counted`, and `tests/export.rs`. The new ones were not run on the old code; the cases that showed the bug were.

**Cost.** An export that will fail takes 30 s to do so. After a controller's crash, an export of commands across that half second needs `--allow-missing` for good.
