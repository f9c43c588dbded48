# A second reader's verdict on the changed tests of saved readings

A model that wrote none of the changes read [the list](saved-readings.md) against the diffs. It didn't run these tests.

Three of the list's seven rows demand less in one respect each, and so does one seed.

| Test | As strict as before | Why |
|---|---|---|
| `a_cluster_formed_anew_by_mistake…` | Yes, and stricter | It compares all files of both clusters, not the first two of one. It drops only the demand for no manifest, which the fix reverses |
| The case `rebuild-takes-trials-roster` | Yes, and stricter | A refusal no longer ends it |
| The simulation's count of sealed readings | Yes | The sum is still exact, and nine spans are still due. The list overstates it: it compares one sum, and not each feeder's count |
| `a_log_tells_where_its_lost_blocks_were…`, `damage_is_not_placed_by_a_running_index…` | Nearly | The assertions are the same, and the new test places every byte of a block. But it has no running index, so none of the three has one bad byte beside another log's index |
| `time_that_resumes_too_soon…`, `known_time_wrong_after_blackout` | Yes, and stricter | The same five seeds must now pass without the forced allowance for misdating, and with no conflict. Both are now `time_that_no_log_can_check_resumes_past_every_saved_reading` |
| `blocks_of_closed_time_are_late…` | No | Its old input, a loss that is not `sealed`, is no longer tested. No assertion here demands that the log's readings are `late` around a lasting loss |
| `time_that_format_4_has_closed…` | Only for a loss with tenures | That input is true to 0.5.0. But `lose_tenures` there keeps none if no tenure has a former holder. The upgrade now leaves such a loss's period closed unless it is lost whole, and this test no longer tells |

## Seeds

| Test | Change | As strict as before |
|---|---|---|
| `known_stale_outlasts_a_return` | Seed 32 became 37 | Yes. Both limits are the same, and the new seed was chosen because it fails. Seed 32 is said to pass now, and should join `after_a_pair_returns_and_gets_its_feeders_back` |
| Seed 104001927 | It was expected to fail, and must now pass | Stricter, with the same seed |
| Seed 104017276 | The same | Stricter, with the same seed. It passes because the count above changed |
| Seed 104022742 | The same | Stricter for that seed, but the open bug [stand-in-shows-short-window](../bugs/stand-in-shows-short-window.md) now has no test that shows it. The README says so |

`known.rs` is new since 0.5.0, and none of its seeds has changed.

## Text that is out of date

- `docs/integrate/api.md` says that a window never becomes `final` if readings of its ten minutes are lost. Around a lasting loss it now does.
- [time-wrong-after-blackout](../bugs/time-wrong-after-blackout.md) names the two tests that are gone.
