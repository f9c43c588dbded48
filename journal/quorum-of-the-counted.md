# A quorum of the devices that can obey

## The problem

The quorum and the panel both went by the enrolled devices. Devices that had never run could so end a region's control, by [raising the quorum](bugs/enrolment-ends-control.md) or by [taking the ranks](bugs/large-enrolment-ends-control.md).

## How many must vote

| Option | Outcome |
|---|---|
| Half of those heard now | Not built. An outage would hand the region to whoever is left |
| The coordinators log the most that have run | Not built. It needs a new entry behind the format's gate, and a region whose devices are scrapped unrevoked would stay blind for good |
| Half of the devices that hold tickets now | Not built. Tickets can live for 9 s, so a short outage would lower the quorum |
| **Half of the most that this controller has seen hold tickets** | Kept |

That number is [saved and passed on](bugs/new-controller-lowers-quorum.md). Only a device with a counted ticket pushes. So even a controller that lacks it asks for half of all who could obey it, or 16.
When more devices start, their hellos raise the quorum. Until a census is whole, the enrolled count as before.

The memory [falls with each device that leaves](bugs/revoked-devices-stay-in-quorum.md), but not below the enrolled devices that the relays know to have run.

## Who votes

Ranks still go by the enrolled. Sizing them by the running devices was weighed: a fleet that starts at once would then all get rank 0, and keep it for 20 s.

Relays already invited up to 1,024 meters while members were few, but not those of the last rank, which in a region of 600,000 are seven in eight. They now invite those too.
A controller takes that rank only while the others have under 32 running meters, so that the invitations reach about all. Otherwise liars, who always vote, would count for more than their share.

An enrolment changes all ranks at once, and the nodes learn of it in any order. So a member's first vote with a new rank always counts, and the quota has risen by its second.
A relay whose share of members has halved forgets that it had enough votes.

## Through which relay

The same state, which commands show as a quota of 255, has devices [vote through both relays](bugs/tiny-region-loses-control.md).
