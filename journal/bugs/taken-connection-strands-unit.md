# taken-connection-strands-unit

**Found by** a tester of the clients and connectors. 0.5.0 has it too.

**Shown.** Two inverters share an address that takes two connections. One of these breaks, and another client in the home takes its place. That inverter then sends no reading, though the agent has a working connection to the address.

**Promise.** `docs/integrate/agent.md`: inverters at one address "share a connection if the address takes only one".

**Cause.** A unit stays in `Host::had_room` for good, so `Line::on_break` never counts its refusals. That set came with [silent-unit-drops-neighbour](silent-unit-drops-neighbour.md).

**Test.** The case of this name.
