# What a lease demands of a controller

**The problem.** A lease began only on the whole fleet's newest settings, and nothing asked for the newest roster or placement. Controllers compared their fitness without regard to either.
Five bugs came of that: [streams-block-failover](bugs/streams-block-failover.md), [schedule-change-drops-control](bugs/schedule-change-drops-control.md),
[stale-standby-ends-control](bugs/stale-standby-ends-control.md), [stale-roster-outbids-holder](bugs/stale-roster-outbids-holder.md) and [stale-holder-curtails-feeder](bugs/stale-holder-curtails-feeder.md).

**Chosen.** What safety needs is the coordinators' rule, and the rest is the controllers' choice.

- A coordinator demands of each region only the orders that change it. It demands one once the holder has it, or after 1 s, and reports none as in force before it demands it.
  To the proof and its model, that is a coordinator which applies the log late. A claim and a renewal now meet the same rule.
- A controller hears by datagram that there is a newer map. While it fails to fetch that, it tells no points. After 3 s the coordinators mark it as down, like a stuck node of any other role.
- A schedule travels as runs of changed quarters.

| Weighed, and not built | Why not |
|---|---|
| Only the demand by region | A region's own orders could still keep its standby one behind. So could all orders, whenever a coordinator applies two at once |
| A grace for claims, with the old report of what is in force | An order could succeed, and a lease then begin without it |
| Demand the roster too | It changes the replicated state. It would end control when no controller can fetch, though an old roster mostly does no harm. And it leaves old placements |
| Points as shares of the region | Those of 0.5.0 are not, so during an upgrade one release would always outdo the other |
| Tell a refused controller why | It knows that it is behind before any refusal, and also where none follows |

**Two traps,** both found by reading.
Comparing two states is not enough: a setpoint and its clearing leave no difference, and a controller may have fetched the version between them from another coordinator. So a coordinator that may have skipped a version demands the new one everywhere.
And after a restore, a version of the lost history is higher than those that a region still demands. It now counts as none.

**Cost.** If a holder dies and nobody succeeds it, an order is confirmed up to 160 ms later. Coordinators gossip once for each new map, since they take a version that they have not heard of for none.
Nodes of 0.5.0 still get whole schedules. A load of months in which every quarter differs still takes its time on a slow link, and its own regions are without a holder if that is over 1 s.
