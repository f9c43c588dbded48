# export-stays-with-unreached-gateway

**Found by** an outside test of 0.6.0.

**Showed:** One gateway was cut from the aggregators only. An export of `final` windows exited 2 after 80 s, though the other copy was in reach.

**Cause:** Without the owner's report a pair is not known to agree, so the placement names both, and the export needed an answer from each. The open files already left unheard gateways out.

**Fix:** That rule is now `Stock::in_reach`, which all exports of readings and the follower use. The count against the windows shows whether the unheard gateway had more.

**Cost:** One stock with each placement.

**A wrong guess:** that `cover` chose the unreached gateway. It names only those that are heard.

**Test:** the case `export-stays-with-unreached-gateway`.
