# The coordinator in three crates

## The problem

The coordinator was one crate of 16,500 lines with no assertion. Six of its modules formed a cycle, and the logic of a restore lay in eight files of three folders.
Worse, `State::apply` called the leader's planner to place new feeders. Any tuning of that planner could make a stored log replay to another map. A test pinned only format 3, and two tunings had already gone in since the last release.

## What was chosen

| Crate | Has | May depend on |
|---|---|---|
| `state` | The replicated state, its commands, the rules of old formats, and the first placement | `core`, `wire` |
| `raft` | The log on openraft, its file, and the readers of old files | `state` |
| `coordinator` | The role: leases, time, the planner, the catalogue, and `recovery` | Both |

The compiler now keeps the planner out of a replay. No stored or sent type changed: the frozen schema has the same lines under the new crates' names.

## The first placement

| Option | Why not |
|---|---|
| Pin the shared planner with checksums | Every tuning would need a new format, and a branch for the old one |
| Have the leader put the placement into the entry | Logs of formats 1 to 5 lack it, so the frozen code is needed all the same |
| **A frozen placement of its own** | Chosen. It repeats about 150 lines of the relays' planner |

The first placement knows no loads, paces or suspicions, so its gateways' part has 130 lines against the planner's 400. Partners and teams follow from the map and the roster alone. They are frozen too, and the planner uses them as they are.

Before the old way was deleted, both placed 6,000 seeded clusters, in formats 3 to 6, with nodes that were down, draining or gone. Every feeder and region got the same nodes. A test pins the checksums of 400 of those.

## Recovery

`recovery/` has the parts that stand alone. Two files that extend `Coordinator` stay beside it: moving them would have opened 14 of its private fields to the whole crate.

`State::apply` now checks nine invariants, in builds for tests only. A panic in a release would stop every coordinator at the same entry, and again at each replay.
