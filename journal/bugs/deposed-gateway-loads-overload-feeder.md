# deposed-gateway-loads-overload-feeder

**Found by** a tester of control, in 0.5.0.

**Showed:** a gateway lost the coordinators and the other gateways, but not the aggregators. Its former feeder's relief then came and went: 150% for up to 4 s of 20.

**Cause:** it never got the new map, and went on sending loads in which all devices were silent at their old demand. The controller took whichever load was later.

**Fix:** each list of loads names its gateway and that one's map. A controller takes a feeder's loads only from its owner by the newest map that it or any sender has. A gateway that hands a feeder over sends none, so the guess `is_deserted` is gone.

A filter in the aggregators would have needed no new bytes, but one with an old map would drop the *new* owner's loads. A new kind of message would have left controllers without loads during an upgrade. Placement epochs rise with the copy too, so they would shut out a true owner with an old map.

**Test:** `a_deposed_gateways_loads_are_dropped_whoever_has_the_newer_map`, in `crates/controller/src/loads.rs`.

**Cost:** a trailer of about 14 bytes on each list. Aggregators of 0.5.0 pass it on unread, and their controllers stop before it.
