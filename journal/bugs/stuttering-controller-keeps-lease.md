# stuttering-controller-keeps-lease

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** a holder that ran for 30 ms in every 200, as under a CPU quota, kept its lease beside a healthy standby. 15 of 22 steps took over 100 ms, up to 236.

**Cause:** a controller whose points keep dipping offers its rivals fewer. But it held the rivals' offers against its own undiminished points, so it never found itself outdone.

**Fix:** it compares offer with offer. The same drill then had one takeover, and no step over 61 ms.

**Test:** the case, which needs idle cores.
