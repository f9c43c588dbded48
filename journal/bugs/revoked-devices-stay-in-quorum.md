# revoked-devices-stay-in-quorum

**Found by** a tester of the fix of [new-controller-lowers-quorum](new-controller-lowers-quorum.md), which had brought it in.

**Showed:** 40 of 80 enrolled devices have run, and 30 of those are revoked. The other 10 got no commands, even after the controllers had restarted.

**Cause:** only the number enrolled capped the count, so devices that had never run stood in for the revoked. Their tickets also stayed in the census for up to 120 s.

**Fix:** each return now has a `Muster`: how many enrolled devices the relay has seen with a ticket, and how many seats have ended and been revoked.
A controller takes every device that has left off its count, and then raises the count to what the relays know. So revoking devices that have never run lowers nothing.
A saved or passed count states the enrolled and the revoked as of then, and so holds under any later roster.

**Weighed:**

| Option | Why not |
|---|---|
| Go by the fall of the enrolled alone | Replacing devices in one step leaves the region without control |
| Go by the seats that have ended, which the roster tells | A move within the region would lower the quorum in an outage |

**Cost:** about 4 bytes in each return, which now has 60 rolls at most, not 61. The file `quorums` is written whenever the count rises. One that an earlier build of 0.5.1 wrote is passed over.
Beside relays of 0.5.0, the count falls only with the enrolled. [One way to too low a quorum](lost-count-lowers-quorum.md) is new, and [two with moves](moved-devices-stay-in-quorum.md) still leave it too high.

**Tests:** the case `revoked-devices-stay-in-quorum`, which was wrong without the fix, and `devices_that_leave_come_off_the_count_once_whatever_an_older_count_says`.
Replacing devices in one step, and revoking unused ones, moving the dark ones or enrolling behind the controllers' backs in an outage, were each right once on real processes.
