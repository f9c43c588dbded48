# unprompted-device-stops-late

**Open. Found by** the second reader of [revoked-device-stops-late](revoked-device-stops-late.md), whose fix has left it.

**Shows:** a revoked device's gateway has missed the revocation, and no prompt reaches the device. All five from each relay are lost, or over 70,000 of a relay's devices are revoked at once.
On a long ticket it then obeys until its next turn, for up to 43 s. Beside a dead relay, a refusal by a relay of 0.5.0 still leaves it 120 s.

**Why it stays:** a device that hears nothing stops only by greeting or by its ticket's end. Ending long tickets would double most devices' hellos.

**Test:** `known_unprompted_device_stops_late`, which is the earlier bug's test.
