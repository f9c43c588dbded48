# silent-unit-drops-neighbour

**Fixed.** Found by a tester of the agent. A regression of the fix for [two-units-one-connection](two-units-one-connection.md).

**No control.** A battery whose meter refreshes every 2 s shares its address with a solar inverter, which goes to sleep and answers nothing. The battery was off its order for 35 and 27 of the next 60 s, in 2 runs.
It keeps to its order while its neighbour answers, and before that fix it did so beside a sleeping one.

**Promise:** `docs/integrate/agent.md` steers an appliance whose values come within 2.5 s, and expects solar inverters to sleep at night.

**Cause:** `Line::ask` holds the shared line for 2 s when the unit falls silent, and then for 1 s in every 10 s of `Map::find`. The battery's poll waits meanwhile.
Its gap then exceeds 2.5 s, or `Metering::on_poll` discards the answer as late. Each time, the battery is released and loses its baseline.

**Fix:** each unit has a connection of its own again, unless its address [has shown that it takes only one](two-units-one-connection.md).
The case still failed after 36 s, when the silent unit's tries had used up the address's connections. So the refusal of a unit that has once had room proves nothing.

**Test:** `audit/cases/homes/silent_unit_drops_neighbour.py`.
