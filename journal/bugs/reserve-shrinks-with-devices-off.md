# reserve-shrinks-with-devices-off

**Found by** a tester of devices and clients.

**Showed:** a feeder with a limit of 20 kW had 10 running batteries and 15 that had never run. Its reserve was 7.8 kW, and full activation gave 19.4 kW.

**Cause:** the feeder's room was shared among all enrolled devices, and only the part of those heard was counted. The controller gives them all of it.

**Fix:** the devices heard get the whole room. As in the controller, the others are taken to load the feeder, and never to relieve it (`aggregator/src/balancer.rs`).

**Test:** `devices_that_are_not_heard_take_room_for_their_load_and_none_for_their_reserve`, and the tester's case.

**Cost:** where devices obey and go unheard, they give a part of that reserve, which `delivered_w` leaves out.
