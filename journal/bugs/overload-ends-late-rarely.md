# overload-ends-late-rarely

**Open. Found by** the seeded model of both loops.

**Shows:** an overload is to end 2 s after the loads show it. In 2 of the first 1,000 regions it doesn't, by 0.01 and 0.29 s. It was 7 before [the bounds were restored](../restored-steering.md).

**Cause:** with seed 510, the demand rises for 4 s against a push, and inverters are weaker than they say. Ending the push takes one round, the first relief a second, and what that lacks a third.
With seed 170, most readings are lost as the demand rises. [loops-miss-rarely](loops-miss-rarely.md) has the history.

**Tried:** relief along with the end of the push mends seed 510. But the loads look the same until then if the demand stops rising within the limit, and such feeders were curtailed.

**Test:** `known_overload_ends_late_rarely`, which demands the 2 s of 10,000 seeds. CI holds the first 1,000 to 2.4 s in such cases.
