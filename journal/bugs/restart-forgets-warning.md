# restart-forgets-warning

**Fixed.** It was a lead, from reading `core/src/member.rs`.

**Cause:** before an enrolment is applied, gateways and aggregators promise to stop vouching for the old roster. That promise, and a gateway's notice of the seats that end, were only in memory.
A node that restarted before the entry was committed got the old roster again, and vouched for it. A cut just then could leave windows with the old headcount, unmarked. No wrong answer was seen on real processes.

**Fix:** every coordinator hears the promise, and gives that node no first map while the enrolment is in its queue. That lasts for 5 s at most while there is a leader.

**Not chosen:** letting a node vouch only once most coordinators have said that no enrolment is under way. Then any restart of a copy would stop its owner's readings while most coordinators are down.
Saving the promise on the node's disk would put an fsync on every gateway and aggregator before each enrolment.

**Left:** a coordinator that lacks the order, or has itself restarted since the promise, still gives the map.

**Test:** `a_node_that_restarts_after_its_warning_gets_no_roster_until_the_enrolment_is_over`.
