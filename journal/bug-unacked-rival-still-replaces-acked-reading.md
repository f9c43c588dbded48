# unacked-rival-still-replaces-acked-reading

**Open,** as a part of [two-readings-one-slot](bug-two-readings-one-slot.md). **Found by** a tester of the latest fixes.

**Showed:** an owner died with unacked readings, and its successors acked a twin's for those slots. After one more fault the unacked ones were sealed. The loss was named as `contested`.

| The further fault | Cause |
|---|---|
| One of the successors is away at the sealing | The former owner seals too. It has one vote against its reading and needs two, and the sealer with the lower number prevails |
| The new owner comes back with an empty disk | It takes the former owner's offer before its copy's blocks, and then overrules the copy |

**Cause:** a former holder that doesn't become the copy keeps its reading, and offers it again.

**Tried:** nothing. It could take the owner's reading when it hands over, as a copy does.

**Test:** the case in `audit/known/copies.py` plays the empty disk.
