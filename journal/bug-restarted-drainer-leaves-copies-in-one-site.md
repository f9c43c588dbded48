# restarted-drainer-leaves-copies-in-one-site

**Found by** a tester of the gateways' fixes, in that of [drain-moves-recent-copies-into-one-site](bug-drain-moves-recent-copies-into-one-site.md).

**Showed:** a draining gateway that restarted or paused once was then removed with the only copy in its site.

**Cause:** it kept its tenures only while its copies counted, and one round without that cut them back for good.

**Fix:** it keeps them until it has been away for `repair_after_s` (`coordinator/src/history/gathering.rs`).

**Test:** `a_draining_gateway_keeps_its_log_and_seals_it_while_its_neighbour_is_away` now restarts it.

**Open:** a gateway whose tenures were cut back before its drain began, since it and its neighbour were both away, holds nothing by the catalogue and can be removed. `site_losses` shows that the readings are in one site.
No fix was tried. The case is in `audit/known/copies.py`.
