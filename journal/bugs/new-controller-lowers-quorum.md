# new-controller-lowers-quorum

**Found by** a review of [the quorum of the counted](../quorum-of-the-counted.md), which had brought it in.

**Showed:** 34 of 40 devices go off, and commands end, as they should with under 16 meters. A controller restarts after their tickets have ended, and commands by the votes of 6.

**Cause:** only a running controller knew how many devices had once held tickets.

**Fix:** controllers tell each other that number (`MostCounted`), and each saves it in its file `quorums`. [A revocation](revoked-devices-stay-in-quorum.md) lowers both for good.

**Cost:** a restart no longer brings control back to a region whose devices were scrapped. Revoke them, as with 0.5.0.
It can still [be lost](lost-count-lowers-quorum.md).

**Test:** the case `new-controller-lowers-quorum`, which was wrong at its first restart without the fix.
