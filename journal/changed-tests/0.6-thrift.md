# Tests that changed with the relay's threads and lists

The first two rows are **less strict**, since they forbade [the saving on repeats](../thrift.md). That page has the reversions and greetings on lossy links beside a failed relay, with the saving and without: no device reverted in 1,350 runs of each.

| Test | Before | After |
|---|---|---|
| The simulation's `demand_timeliness`, after a lone fault | Every device has every command within 90 ms | The same for bundled devices, and for every command that orders anything new. Of a repeat, a direct device must have that or the one before. While a relay's link to it is cut or slow, it must have one that orders the same. None may revert, as before |
| `each_renewal_reaches_a_direct_device_from_one_relay_and_in_spare_time_from_the_other`, and the four tests that share its harness | Equal renewals, which come 630 ms apart | Renewals that each say something new, with the same demands. Four new tests say who gets which repeat |
| `every_one_of_many_regions_is_listed_though_a_round_lists_only_one` | 500 regions are listed in 500 rounds | They are listed at once, and lose their listeners after 100 s |
| `a_round_leaves_no_vote_behind_its_digest_unless_it_runs_out_of_time` | | The same, and the round must leave a hello in its socket |
| The other tests of `relay/tests` | They read a region's list from the reception, and gave it votes | They read it from the dispatch, and give votes to the teller. Their demands are the same |

A drill's delayed datagram now returns to the socket for its kind. Before, a delayed vote went to the one for hellos, and so woke no relay.
