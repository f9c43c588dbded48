# Changed tests: the last changes of 0.5

These are the changes from 39c47ace to ca552d25, and a second look at two checks. The verdicts are from the code, by a reader who wrote none of the product.

| Test | Change | Verdict |
|---|---|---|
| The outside check's `timely` | 2.3 s in place of 1.5 while live batches are allowed | **As strict** without batches. With them it adds just the documented 0.8 s, until 3 s after they end |
| Its `finalised` | Due 1,090 s after a period's end, not 640 | **Looser,** as the promise is. After a blackout the bound is the same. The plan `long` now ends before any period is due, so no plan checks paced sealing |
| `known_relief_dips_after_a_move` | An ordinary test | **Stricter.** Relief is bounded on both sides |
| `slow_fleet_prequalifies` | It first waits for the whole reserve | **As strict.** The product's own tolerance of gaps, added beside it, had no test and [was wrong](../bugs/prequalify-misjudges-a-gap.md) |
| `known_stale_outlasts_a_return` | Its three seeds and a fourth must now pass. Seed 32 is the known failure | **Stricter,** with the same bounds |
| The estimator's model | It can play a standby, and lost commands | **As strict.** Both are off by default |
| `roll_dents_the_reserve`, the control room's report | One more demand each | **Stricter** |
| `audit/upgrade` | A sealed past, and new keys with the firmware | **Stricter** |
| Two tests of `config check` | The example has a quarter of the devices. One warning may come anywhere in the list, and one case has a small fleet | **As strict** about each warning. Only their order is no longer checked |
| `planted/scenarios/lost-acks.toml` | Acks are lost for 13 s, not 2 | **Harder,** and needed to reach the planted bug |
| The simulator's first boot | A hosts file may pace it | **No kinder** without that key. With it, attaching is easier, and neighbours boot together |

## What a reading of the product's changes found

- Nothing wrong was found in the gateway's withheld windows and forwarded commits, or in the estimator's bound votes.
- 4e208e2a changes what a Raft entry does if a file turns up for both final and open feeders. Coordinators from before and after it would then differ. That takes a restore during a rolling upgrade across that commit.
