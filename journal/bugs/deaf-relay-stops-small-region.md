# deaf-relay-stops-small-region

**Found by** a tester of devices and clients.

**Showed:** datagrams to one relay's public port were dropped. A region of 25 devices stayed without control, and the spare relay stayed idle.

**Cause:** a relay counted as serving while it answered other nodes. So the quorum stayed that of two relays, and nothing replaced it.

**Fix:** a relay that passes on no votes of a region while its partner does lowers the quorum, as a dead one does. Coordinators replace a relay that hears no device for 50 s while its feeders' readings come.

**Tests:** `and_has_it_back_long_before_commands_lapse_when_a_relay_stops_hearing_devices`, and that of `core/src/deaf_relays.rs`.

**Cost:** 8 meters can speak for a region if they all vote through one relay, though the other works.

**Left:** a relay that has mended stays unused for up to 10 minutes while each feeder has a working one, even if that is its last. Devices greet it only once neither of theirs answers.
In a drill it had all feeders 1.3 s after the last other relay was found dead.
