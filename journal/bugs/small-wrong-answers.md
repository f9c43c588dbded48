# Small wrong answers

**Found by** a review of the answers, a review of storage and a trial of the operator's tools, in 0.3.0.

| Shown | Cause | Fix | Test, in the aggregator |
|---|---|---|---|
| A device's page of deleted time looked like a silent device | It ignored `kept_from` | It is `stale` | `http::readings::tests` |
| A page could race a trim or a move (by reading) | Its sources came from an older catalogue | It is `stale` if the catalogue afterwards names a file with none of those holders | The same |
| A recount could race a trim, and make short windows final (by reading) | The answer didn't say what it had counted | It names its files and the start of its log. Without the expected ones it is thrown away, and asked for again after 5 s | `gaps::a_gateway_that_no_longer_has_a_file_makes_nothing_final_or_off` |
| A stopped fleet showed its full reserve, while `dispatch` said that it had none | The balance ignored the command's basis | Time under a stop or disarming has no reserve | `balancer::tests::a_stopped_region_has_no_reserve` |
| After a region was made, the report's sum lost windows, and the command log had a gap | A region counted from 1970 | It counts from its first device | The export's `report::series::tests`; none for the log |
| The runbook named `nordlicht settings` | There is no such subcommand | It names `/v1/settings` | |

The tests were not run on the old code.

**Not a bug.** A stopped fleet still shows as `following`. A stop is a command to all classes with an activation of 0, and devices that obey it follow it. That figure shows that the stop has arrived.

**Cost.** A page from time 0 is `stale` once retention has deleted anything.
