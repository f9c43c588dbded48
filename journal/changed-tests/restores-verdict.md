# Verdict on the tests that changed for restores, removals and backups

A model that didn't write the changes compared every test that 1ec80e41, 2d1334f5, 64f9c235 and 15a25c8f changed with its old form. It read them, and didn't run them.
The reasons are in [undone-seats](undone-seats.md) and [removals-and-backups](removals-and-backups.md). **All are accepted.**

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `no_export_passes_for_whole_without_a_feeder_that_a_restore_has_undone` | Yes. Its set-up gave an undone seat to another device, unforced | Yes. It has the same state and assertions |
| `such_a_removal_waits_for_no_neighbour_that_is_drained_nor_if_forced_on_a_gateway_that_is_down` | Yes. It demanded that an unforced removal give up a site's only copy | Stricter on copies: 21 refusals where there was one. That the removal ends unaided is no longer demanded, but it must end at the first try after the drain |
| `a_restored_cluster_starts_stopped_and_a_restarted_one_does_not` | Yes. It had a cut backup copied into a "sound" one | Yes, with one more assertion |
| `the_token_that_a_subcommand_presents_is_good_for_nothing_else` | Its set-up relied on an edit that `init` had not run on | Yes. No assertion has changed |

Neither file names these changes of 1ec80e41:

| Where | Change | Verdict |
|---|---|---|
| The fake disk in `machine/disk.rs`, which all tests of the coordinator's machine use | It reports a misfit's time as logged | The real worker does so under the same condition. The fake doesn't ask whether it still has the file, so no such test shows a misfit that has vanished |
| `no_export_or_page_of_windows_ends_in_silence_at_the_tentative_time_of_a_restore` | Its second half is a function that a new test shares | The same steps and assertions |
| The test of undone windows in `aggregator/finality.rs` | One more step at its end | Stricter |

The forced enrolment shows that one `--force` overrides every objection. That is [a bug](../bugs/new-region-waives-undone-seats.md) where the operator was told of only one.
