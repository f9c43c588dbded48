# concentrator-drops-commands

**Found by** a review of the deployment, in 0.3.0.

**Showed:** with feeders of 12 regions behind one concentrator, it dropped about 100 commands in a run, and changes came up to 390 ms late.

**Cause:** it didn't know its feeders' regions, so every region's command went to every link, in turn. The queue held 8 commands, and it knew the
second relay's copy only among the last 8.

**Fix:** a concentrator with several feeders asks its relays for their regions, in a new frame of 5 bytes. A command goes to the links that it may be
for, and to the others only when no such copy waits. Neither that answer nor a link's header can be checked, so they decide the order, and never whether a link gets
a command. The queue holds 256 commands, and 64 signatures are remembered.

**Tests:** `with_many_regions_every_link_gets_its_own_command_before_any_gets_another`, `it_tells_a_feeders_region_and_answers_no_answer`.

**Cost:** a frame between concentrators and relays. Anyone who reaches a relay can learn a feeder's region. A concentrator of 0.3 never asks, and works as before.
