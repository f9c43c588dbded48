# The quorum is logged

A region needs 16 meters for an estimate, or half of those that have run if that is fewer. Devices that are enrolled and have never run must not raise it, and an outage must not lower it.

## The problem

"Those that have run" was a count that relays and controllers pieced together: a muster in each return, a tally that controllers passed on, and a file on each controller's disk.
Each revocation or move had to be taken off it by guessing whether those devices had run. That took five bugs, and left two:
[lost-count-lowers-quorum](bugs/lost-count-lowers-quorum.md) and [moved-devices-stay-in-quorum](bugs/moved-devices-stay-in-quorum.md).

| Option | Outcome |
|---|---|
| More fields in the tally | Tried twice. Each fix for one of those bugs made the other |
| Log which devices have run | On paper. It is exact, and work for each device in one central place |
| Always 16, or half of the enrolled | On paper. [An enrolment ahead of a roll-out](bugs/enrolment-ends-control.md) would end control |
| **Log the quorum itself, and never guess it down** | Built |

## The design

- Each controller in a region's line goes by the logged number, or by half of the most tickets that it has counted, if that is more. So a raise waits for no coordinator.
- It asks the coordinators for that raise until the map has it. A region has at most 16 raises between two lowerings.
- Only `nordlicht quorum` lowers it, or a roster with under twice as many devices. Each notes its map version, and a raise names the version that it has seen. So a raise that was under way can't undo the order.
- A raise leaves the settings' version alone, so no lease waits for it.

`Settings` is stored and sent by position. So the quorums and the ratings go beside it: by name in snapshots and the archive's manifest, and behind the map in its message.
A new kind of message would have needed each coordinator to know each node's release, and one lost datagram would then have given a new node a map without ratings.

## Costs

- Revocations no longer lower the quorum by themselves, unless under 32 devices stay enrolled. If under 16 are left running beside unused ones, control ends until an operator lowers it. `status` says so.
- The order holds only once the lost devices' tickets have ended, since those raise it again. That takes up to two minutes.
- A raise that is not logged yet lives only in the controllers' memory. That is under a second, or the length of the upgrade to 0.6, which doesn't read the old files.
