# revoked-token-works-after-nodes-change

**Found by** a tester of the operator's tools.

**Showed:** a site with most nodes was cut off, and its gateways were removed, or others added. A revocation then succeeded, and the cut-off aggregator went on honouring the token.

**Cause:** that aggregator counted a majority of its old map, and the ordering one of the new.

**Fix:** the log records up to where every aggregator has seen the changes of nodes (`NodesKnown`). A revocation or an enrolment counts a node that was removed since as unaware of it, and one that was added since
not as aware (`core/src/vouching.rs`, `Unaware`). The snapshot has that version after its other fields, so earlier ones still open.

A review of the fix found two gaps. A node that got a new machine under its id counted for neither side (`revoked-token-works-after-nodes-replaced`), and now counts as removed too. So does any
added node for a coordinator that has not seen it to be new. And the first node in a second site made the old site seem unable to vouch (`first-node-in-second-site-passes-orders`).

**Tests:** `nodes_that_got_another_machine_or_the_first_in_a_second_site_leave_the_old_majority_standing`, `a_revocation_has_not_spread_while_an_aggregator_may_find_a_majority_by_an_older_map`, `an_aggregator_that_was_added_unknown_to_the_others_is_not_enough_for_an_enrolment`,
`gateways_that_an_absent_aggregator_may_not_know_make_no_majority_against_it`.

**Cost:** if most nodes are replaced while an aggregator is away, such orders get 503 until it is back or removed.

**Left:** removing an aggregator is the operator's word that it is off. If every aggregator beyond a cut is removed, none is waited for. Likewise, starting a node at its old address on another machine is the word that the first is off. That takes no order, so no log can show it.
