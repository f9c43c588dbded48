# busy-link-drops-commands

**Fixed.** Behind other traffic on a slow link, up to half of the commands were dropped, and all counted as sent.

**Cause:** the link passed for a dead neighbour, so socket after socket was replaced until the queue overflowed.

**Fix:** see [dead neighbours](../dead-neighbours.md#a-busy-link-passed-for-the-dead).

**Test:** `a_busy_link_costs_no_command` and `what_the_interface_refuses_counts_as_dropped` in `runtime/tests/runtime/neighbours.rs`.
