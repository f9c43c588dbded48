# starved-controllers-swap-regions

**Found by** a tester of the core: short of CPU, two controllers passed a region to and fro about twice a second. Each handover is a quarter of a second without new commands.

**Cause:** after each stall a holder finds its links slow for a moment, and compared that with a rival's best moment. It then skipped a renewal, and had often stalled again before the next turn came.

**Fix:** a controller whose points have dipped twice within 1.5 s offers its rivals no more than a slow one would, as a link that flaps already did. A holder that wants its lease again renews it at once.

Leases of two regions in 10 s of the deterministic simulation, in four seeds. No device reverted in any:

| Who stalls | Longest stall, and run, in ms | Before | After |
|---|---|---|---|
| Controllers | 80, 20 | 27 to 37 | 2 to 4 |
| Controllers | 150, 50 | 26 to 39 | 6 to 12 |
| Relays and coordinators too | 80, 80 | 20 to 25 | 2 to 4 |
| Relays and coordinators too | 150, 50 | 47 to 52 | 39 to 47 |

In the last row a renewal often takes longer than the lease's 220 ms, so that lapses whoever holds it.

**Cost:** a holder that is merely slow keeps its region while its rivals flap.

**Test:** `controllers_that_are_all_short_of_cpu_keep_their_regions` is the first row.
