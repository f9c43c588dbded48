# taken-connection-strands-unit

**Fixed. Found by** a tester of the clients and connectors. 0.5.0 has it too.

**Shown.** Two inverters share an address that takes two connections. One of these breaks, and another client in the home takes its place. That inverter then sends no reading, though the agent has a working connection to the address.

**Promise.** `docs/integrate/agent.md`: inverters at one address "share a connection if the address takes only one".

**Cause.** A unit stays in `Host::had_room` for good, so `Line::on_break` never counts its refusals. That set came with [silent-unit-drops-neighbour](silent-unit-drops-neighbour.md).

**Fix.** A unit that had room and is turned away joins the connection that answered last, until that breaks. Sharing for the whole address would have lasted until a restart, and slowed all its units.
A unit that has left its last request unanswered doesn't join, since each try would cost its neighbour the order.

**Test.** The case of this name, which is wrong on the build before.
