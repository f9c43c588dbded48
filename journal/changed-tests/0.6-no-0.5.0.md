# Tests of running beside 0.5.0 or 0.4

0.6 runs only beside 0.5.1: see [the entry](../names-and-invariants.md). [A second reader](0.6-stalls-verdict.md#the-last-changes) has checked these changes.

| Test | Change | Why |
|---|---|---|
| The case `way-back-destroys-readings` | Deleted | It went back to 0.4, which no manual offers any more. `a_folder_names_its_format_as_earlier_releases_refuse_it` still holds the fix |
| The cases `way-back-names-its-loss`, `way-back-undoes-rotation` and `old-gateway-joins-after-upgrade` | They take 0.5.1, in `NORDLICHT_0_5_1`, in place of 0.5.0. Steps and verdicts are the same | That is the release that the manual goes back to |
| `a_carried_reading_counts_in_its_window_and_never_in_a_load` | It no longer demands a refusal before the upgrade from 0.5.0 | That refusal is deleted |
| `the_new_rules_wait_until_every_node_that_stores_data_runs_and_knows_them`, `no_restart_undoes_the_upgrade_though_a_gateway_stays_away` | They ask the gateway `runs_release_0_6`, not `is_upgraded` | The second is deleted. The first is the gate that gateways still act on |
| `gateways_are_told_to_take_carried_readings_while_one_may_be_of_0_5_1` | New | A gateway of 0.5.1 still needs that message |
| `force_removes_no_running_gateway_that_has_the_only_copy_in_its_site` | Its hand-made state now gives each feeder the tenure of its pair. The verdict is the same | It had feeders without tenures, which the new invariants forbid |

`old-stamp-outlasts-restore` and `upgrading-restore-names-false-loss` stay as they were. They test data that 0.5.0 has stored.
