# relief-after-lost-commands

**Found by** a new test of the dispatch.

**Showed:** when commands returned to loaded feeders that had lost them for some seconds, the first orders were 1000 for 600.

**Cause:** the limit took the devices to have followed the lost orders. Their load then looked like more demand. The boost made up for that, which raised the orders, and so the demand.

**Fix:** a load says whether any of its devices holds a command. If none does any more, the feeder is taken to have given nothing since, and an overload counts as unanswered.

**Test:** `lost_commands_do_not_wind_up_the_boost`.

**Cost:** a byte in each load.

**Failed:** giving no boost while the region's reports show that hardly any obey. Reports come too late for that.
