# Windows at the horizon stayed `stale` after the fault had ended

**Found by** four testers, after a gateway's return, an addition, a restore or a rebuild. Exports exited 2 for 20 to over 100 s. A tester of the core promises showed the second cause as `blank-chunk-stale-after-sealing`.

**Causes.**

1. An aggregator believed a gateway's refill only back to the horizon, and counted again only from 40 s beyond it. The windows between had to wait for their age.
2. An empty chunk was counted at 640 s and found to be `off`. Memory saved it as `stale` at 660 s, and no later round went back to it.

**Fix.** Memory and refills reach back as far as the gateways' ledgers, where the count begins (`feed.rs`, `republished_from`). The extra counts of young chunks are gone. A chunk that memory still holds is always saved with its count.

**Tests.** `no_window_at_the_horizon_stays_stale_after_a_gateways_return_or_a_restart` and `empty_windows_that_memory_could_not_make_final_become_so_by_the_count`, which failed before.

**Cost.** A start leaves up to 50 s more of empty windows before it.

**A review of the fix** (`backlog-past-horizon-short-unmarked`) found that the doubts of a move still ended at the horizon, so a missed backlog that had aged past it was short and unmarked for up to 40 s. They now reach back to what the former owner may have saved unheard.
The test is `a_backlog_that_an_unheard_owner_may_have_saved_stays_in_doubt_beyond_the_horizon`.
