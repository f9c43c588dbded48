# concentrator-dies-in-a-storm

**Found by** the model of relays and devices that was built for [worst-day-collapses](worst-day-collapses.md).

**Showed:** a concentrator died while the gateways were away and the relays shed hellos. Its devices were in their defaults for 33 s, against 2 s in calm.

**Cause:** a device tries the direct way eagerly only while its order holds, and relays shed those tries. After that it makes only every 8th try direct, 3.2 s apart.
A quarter of the devices made no direct try in time, since shed hellos had already drawn out their pauses.

**Fix:** a relay checks a direct hello that it sheds, and keeps its address. While the feeder's concentrator is silent, those addresses get commands. A device starts its back-off again when commands stop.
The default now lasts under a second.

**Test:** `the_devices_of_a_concentrator_that_dies_in_a_storm_get_commands_within_a_second_of_their_lapse`.

**Cost:** a shed direct hello is decrypted, and the first hello of a shed bundle is looked up. In the model, a stall of the relays brings a sixth more hellos. With firmware of 0.3, that quarter still waits up to 19 s.

**Failed:** judging a concentrator by the hellos that were answered. Under heavy shedding, working ones seemed dead, and a third of the fleet got commands direct.
