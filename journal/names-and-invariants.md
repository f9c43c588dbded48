# Names, invariants, and the end of running beside 0.5.0

**Problem.** A review of 0.5.1 counted 29 assertions in 101,000 lines, and found words with several meanings. Some code only let a node of 0.5.0 run beside newer ones.

## What only served 0.5.0

Each piece was held against the code of 0.5.1, which must still roll to 0.6.

| Piece | Outcome | Why |
|---|---|---|
| A gateway's refusal of carried readings | Deleted | Every node of 0.5.1 reads them |
| The message `Upgraded` | Sent without condition, until format 6 | A gateway of 0.5.1 refuses carried readings until it hears this, after each restart |
| `readers_upgraded` and its entry | Stored, and no longer read | Replicas compare their snapshots with those of 0.5.1, byte for byte |
| `TakesAmendments` | No longer sent or read | Every controller and aggregator of 0.5.1 sends it. A coordinator of 0.5.1 sends whole schedules to a node that doesn't, which is only slower |
| A renewal's `turn` | Always false | No relay of 0.5.1 reads it, but it has a place on the link |
| A relay learns its controller's key from a command | Kept, though its comment named 0.5.0 | After a restart, a command comes within 315 ms and the controller's report within 750 |
| A report without neighbours, a command without a reach, loads without a trailer | Kept | Each is a default for a missing figure, and a line or less |
| Memos and stamps as 0.5.0 stored them | Kept, with their two cases | They are stored data |

The review had estimated 250 lines. Most of the gate had already gone with format 6. Nothing refuses a node of 0.5.0, since it has the same link version, so the changelog's first step is to check for one.

## Invariants

| Of | Checked | Why |
|---|---|---|
| The state and the catalogue, after every entry | In builds for tests | A panic there would stop every coordinator, and again at each replay |
| The ledger and the batches, at every commit | In builds for tests | The check walks each new window's bits, on the path that sets a gateway's cost |
| That the copy has answered before an ack | Always | The code took a missing answer for an empty one. A gateway's death loses nothing |
| Relations between timeouts | At compile time | They cost nothing |

Two likely invariants are false, by reading. Closed time can open again, when a restored catalogue learns of a loss. A window below a ledger's floor can have sums without bits, if the gateway was paused between a claim and its commit. So that check begins at the floor.

None fired in the simulation, its stories or the stored data of earlier releases. One fired in a test that made a state by hand, with feeders that had no tenures.

Ten faults were planted one at a time and played in the stories, and each stopped at its own assertion:
a plan that the catalogue doesn't follow, both copies on one gateway, an unlisted relay, retention beyond the cut, an undone cut, a holder dropped from a tenure,
sums added twice, a slot claimed twice, a batch that lacks a mark, and an ack before the copy's answer. Four changed timeouts each stopped the build.

One older assertion runs in releases while an entry is applied: `take_over` demands that periods are cut in order. The leader builds those entries only from surveys of the present cut, and an entry is void if the catalogue has changed. Without the assertion, a wrong entry would lower the cut in silence, so it stays.

## Names

| Was | Is |
|---|---|
| Steering's "order", `Steering::order`, `Orders` | activation, `Steering::decide`, `Activations` |
| `Order` in the repair of files, and in a gateway's sockets | `Copying`, `ReadingSequence` |
| `Tenure` in a lease, and in a list of loads | `Candidacy`, `Ownership`. A tenure is now only the catalogue's |
| `Heritage` | `SuccessorNotes` |
| `Turnout` in the controller, the relay and the aggregator | `CountedDevices`, `VoteCounter`, `RecentHeadroom` |

The device library's `Order` is the command in force, and the API's `FeederOrder` an activation. Both stay, since users' code names them. `muster` is a retired field on the link.

## Repeated code

A search for runs of six equal lines, or lines of equal shape, listed 110 pairs with one side new since 0.5.1. The 47 that it didn't mark as boilerplate are frozen formats and the frozen first placement, which must not follow the live code,
lists of constants, signatures, and struct literals beside their tests. Those of product code repeat no logic, so nothing was merged.
