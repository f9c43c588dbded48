# Restored tests: retries, the credit and placement

Each demand had been [loosened](acks-and-budget.md). Each failed once it was restored, and passes with its fix.

| Test | Demand | Fix |
|---|---|---|
| `lost_readings_do_not_wait_behind_two_minutes_of_saved_ones` | 20 windows again, for 75 | [A duplicate is not saved up for](../retries-that-get-somewhere.md) |
| The two tests of a mute gateway | 500 joins a second again, for 12,000 | [A minority counts](../minorities-and-congestion.md) |
| `congestion_does_not_pile_every_feeder_on_a_gateway_that_returns` | No move again, for 160 | [Nothing goes home through full links](../minorities-and-congestion.md) |
| `a_device_that_ignores_its_credit_loses_only_its_own_old_readings` | It is back, beside the test that had replaced it | [Each seat's debt](../retries-that-get-somewhere.md#a-device-that-ignores-its-credit) |

The last has its old assertions and counts, but two lines of its set-up differ.

- **Its 98 readings are from 1 s old on, where they were from 0.4 s.** A reading is now live for 1 s, and a live one needs no credit.
- **Its gateway is short of time** (`Class::Backlog`). The old bench had no budget. With a bucket that is half full, no old reading of anybody's is shed, so no neighbour can lose.
  Shedding then would only cause retries, and `a_retry_and_a_late_commit_cost_no_ack_of_their_own` demands that such readings are taken.

The old test never had a gateway without any time, which is where neighbours starved. `a_device_that_ignores_its_credit_leaves_its_feeders_ration_to_its_neighbours` has, with single frames and with batches.

**The promise of `docs/internals/overload.md`** is again a load of 0.7, and a drain in about three times the outage. The simulation keeps it in `a_pause_of_all_gateways_moves_nothing`.
Real processes didn't when they were last measured, so the case `pause-at-70-percent` demands it of them, and is expected to fail as part of [worst-day-collapses](../bugs/worst-day-collapses.md).
