# Tests that changed when `final` came to mean sealed and closed

A second reader compared each with release 0.4. They are in `crates/aggregator/tests/aggregator` unless said. A window was final after 630 s, and is now final 640 s after the end of its period.

| Test | What changed, and why | Verdict |
|---|---|---|
| The scripted coordinator in `world.rs` | It closes periods, and aligns them to the clock. They had begun 10 s early, so one gap now ends at second 600, not 590 | As strict |
| Six tests in `history.rs`, one in `owners.rs`, and two of enrolments and restores in `finality.rs` | Periods of a minute, so that the same assertions hold at the same times | As strict. They don't depend on a period's length |
| `coarse_windows_outlive_fine_ones`, and two tests of the size limit | The same | Looser: with short periods, retention no longer removed fine windows long before their count. They have periods of ten minutes again, and wait for the sealing |
| `disks.rs` | The power is off for 1,300 s, not 900, so that a period is sealed | As strict |
| `a_window_that_was_final_stays_so_whichever_gateway_falls_silent` | Deleted | Looser, since that is still promised. It is back |
| `no_restart_takes_final_back_even_with_every_other_node_away` | Its bound on the time to `final` became "some window is final" | Looser. It now demands the whole period within 5 s of the sealing |
| Three tests in `finality.rs` and one in `gaps.rs` of windows that are counted again | They ended with "not stale and exact", since nothing was sealed yet | Looser. They now also run until the window is final and exact |
| `no_window_becomes_final_while_its_owner_has_yet_to_compare`, `unsealed_windows_are_not_final_while_the_logs_of_their_holders_differ`, `equal_logs_make_no_window_final_while_its_readings_may_wait_for_a_commit` | Deleted. They demanded `final` from memory or from logs | Rightly gone. `no_window_is_final_while_sealing_is_held_up` forbids more |
| `a_window_is_not_final_while_a_former_holder_that_may_add_to_it_is_away` | Part of `a_window_is_final_once_its_period_is_sealed_and_closed_and_is_counted_only_then` | The wait now covers the holder's whole period, not its 50 s, as the manual says. Later periods still may not wait |
| `empty_windows_become_final_like_any_others`, `unacked_readings_of_a_log_that_is_lost_before_its_sealing_leave_the_final_windows` | The first lets sealing go on. The second gets its count from one log through a cut | As strict |
| `a_window_that_was_saved_young_is_stale_until_it_is_counted_again` | After a restart it demands 503, not a stale lower revision | Stricter |
| `a_gateway_that_no_longer_has_a_file_makes_nothing_final_or_off` | It reads windows of 1 s, and its gap from second 50, since the others now get 503 | As strict: a refusal is neither final nor off |
| `a_doubt_about_one_feeders_seconds_makes_no_other_feeder_or_second_stale`, `windows_whose_holders_are_all_gone_are_stale_since_a_late_reading_may_not_have_been_published` | The feeder lacks a device, since a window with every reading is no longer stale | As strict. `an_absent_witness_leaves_only_those_windows_stale_that_lack_a_reading` has both sides |
| `known_revision_stays_fallen_until_supplement`, and the gateway's `known_final_median_differs` | Each is now a test that must pass | Stricter |
| The gateway's tests of a log's fingerprint, and of counting a device once | Deleted. No fingerprint is compared any more, and `store::count` does the counting | Rightly gone |
| `core/tests/catalogue.rs`, on contested slots | It asks `has_lost`, and no longer checks that a slot is unnamed before it is contested | Only old logs have such entries. The ranges that it demands are the same |
| `nordlicht/tests/api/devices.rs` | A viewer gets 403, and an operator the 404 | As strict, for the new rule |
