# Home sites

## The problem

Leases ignored sites, and a feeder's two relays were in any two. A vote and its command crossed between sites up to four times, 3 ms each.

## Stored or derived

| Option | Outcome |
|---|---|
| A table of owners in the map, which the leader rebalances | Not built. It needs a planner, a stored format, and a Raft leader to change, while leases work without one |
| **A function of the list of controllers** (3b615db) | Every node works out the same line. It counts controllers that are down, so a failure moves no home. Adding a site moves most homes, which is rare and costs no command |

A region's line takes one controller from each site in turn, until three are up. Only those hear its votes. Regions with one home have their first standbys in different sites,
so two survivors share a lost site's regions evenly.

Relays prefer the home and the standby's site only while their load is within a quarter of the mean. Without that, two controllers in a cluster of 72 machines, each its own failure domain,
would have drawn every feeder to the two relays beside them.

## Returning home

Nobody can end a lease early. So a return works as a drain does: the holder stops renewing, and renews after all if a change comes meanwhile. A return is optional, so unlike a drain it is never forced.
Within one site leases don't return, since that would gain nothing.

The seeds showed that renewals signed in the last part of a handover expired on their way. They are now left to the successor.

## A dead rival outdid the living

Controllers compare how many devices each reaches, and the worse one lets its lease run out. News of a rival counted for 310 ms, and a silent relay is noticed after 48 to 70. When a
site died, its controller's last word still claimed all relays, and the *surviving* holders had just lost a third of theirs. So they stopped renewing for about 250 ms. Their commands had
almost no lease left, and expired at slow devices. I found this in a log line, `outdone=true`, of a drill in which only a relay died. News now counts for 70 ms, and is sent every 25.
