# handover-slips

**Found by** a review of control, in 0.3.0.

**Showed:** in seed 1017976 a change of frequency went out 51 ms late, from a successor. In 1012536 and 1046152 a region changed hands twice.

**Cause:** a holder that put off a handover sent its renewal only at its next turn, up to 20 ms later, when the lease had lapsed. And standbys
were 20 ms apart in line, though each looks only every 20 to 24 ms, so the second could see the region free first.

**Fix:** such a renewal goes at once, and standbys are 40 ms apart.

**Tests:** the three seeds.

**Cost:** a takeover is 20 ms longer for each controller before the successor in line that is dead and not yet shown as down.
