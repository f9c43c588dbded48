# one-loss-blocks-hour

**Found by** an outside test of 0.6.0.

**Showed:** One feeder of three had a recorded loss, and all nodes ran. Two hours later `export --final` still exited 2 and wrote no manifest, so a timer would never export that hour, for any region.

**Cause:** The sound neighbours' minutes stay `not_counted`, unknown or never become final, and the export waited for that. The root is [loss-keeps-neighbour-unfinal](loss-keeps-neighbour-unfinal.md), which needs a new format of the history and is still open.

**Fix:** A minute that is over half an hour old, and near a loss in its region, is no longer waited for. The hour is written with all that the gateways hold, and its manifest names those minutes `unchecked`. It still waits if it has found fewer readings than a minute counts, or if the feeder's gateways are away.

**Cost:** The manifest names sound feeders too. "Near" is within half an hour of the hour, since a client doesn't know the periods that a loss keeps open. So a minute there that was only slow to be counted is `unchecked` for good, until its manifest is deleted.

**Test:** the case `one-loss-blocks-hour`.
