# misled-relay-misdates-first-devices

**Open. Found by** the case of [misled-relay-misdates-readings](misled-relay-misdates-readings.md), whose fix leaves it.

**Shows:** a relay starts while no device runs, and what it sends to all other servers takes 0.4 s. The devices that then boot have clocks up to 205 ms wrong for two thirds of the time, and their readings have no mark. The same holds if too few votes come in the relay's first 0.4 s.

**Cause:** nothing that the relay hears tells a delay one way from half of it both ways, and a device believes whichever of its two relays answered last.

| Option | Verdict |
|---|---|
| Give no time from wide bounds | Devices whose two relays are both far from the coordinators would never start |
| Hold each welcome back for the width of the bounds, so that the device's round trip shows it | A device sets no first time from a trip of over 400 ms, and would take that relay's commands for as much older |
| Go on learning from the devices | They then have the relay's own time, less their way up, and would pull it back to its earliest bound |
| Mark the windows `time_unsure` while any relay's bounds are wide | It would mark every cluster whose sites are over 20 ms apart, for good |

None of these was built. A welcome that states its bounds would do, and needs new firmware.

**Test:** the case.
