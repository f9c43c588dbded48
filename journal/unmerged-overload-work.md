# Quicker turns and 32 sockets: built, and not yet in the tree

The commits `3bf0a089^..bfd5b865` are in the history, and none of their changes is in the tree. Cherry-pick them to go on. They bring their own journal entries.

| They change | Before | After, on an early form and a noisy Zen 4 | The aim |
|---|---|---|---|
| A turn's credit rises as far as its link carries, and old readings are taken in runs | A pause drains in 20.5 s, and an old reading costs 0.64 of a live one | 17.2 and 18.5 s, and 0.47 to 0.49. All void | 12.5 s, and 0.5 |
| 32 sockets, read in order only while a swamped gateway loses readings | Ten times the devices: 6 to 9% on time, with up to 1.7 GB | 44%, with 0.86 GB | 90%, with 1 GB |
| A saturated heir's feeders go home sooner | A rolling restart is live again after 3.8 s, in the simulation | 2.6 s | 3 s |

**Why they wait.** They shifted a seeded test onto [an older bug](bugs/returning-logs-leave-future-window-unmarked.md), which had to be fixed first. Since then they pass the deterministic simulation, and the tests of the gateway, the aggregator and the coordinator's state machine.
No test on real processes has run on their last form, and no second reader has seen their change to `drills/overload/floods`.

[Bundles of 72 ms](longer-bundles.md) passed the simulation's pause only together with an early form of these commits. They left five to six cores idle in the worst day's storm, in place of three.
3eaf889e is an untested mend for the lateness that then voided those runs, and is also only in the history.
