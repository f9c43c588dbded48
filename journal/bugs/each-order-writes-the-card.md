# each-order-writes-the-card

**Found by** a tester of the clients and connectors. A regression from the fix of [restarted-agent-ends-owners-setpoint](restarted-agent-ends-owners-setpoint.md).

**Shown.** The frequency leaves the deadband four times in 20 s. The agent writes and syncs its `.inverter` file eight times, where it wrote it once.

**Promise.** None in the manual. [own-setpoint-taken-for-anothers](own-setpoint-taken-for-anothers.md) turned this design down, since it wears a memory card out. From reading, each first setpoint now also waits for the card.

**Cause.** `Inverter::watch` empties the record after each release, and `Tenancy::set` fills it again.

**Test.** The case of this name.
