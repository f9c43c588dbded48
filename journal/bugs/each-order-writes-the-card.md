# each-order-writes-the-card

**Fixed. Found by** a tester of the clients and connectors. A regression from the fix of [restarted-agent-ends-owners-setpoint](restarted-agent-ends-owners-setpoint.md).

**Shown.** The frequency leaves the deadband four times in 20 s. The agent writes and syncs its `.inverter` file eight times, where it wrote it once.

**Promise.** None in the manual. [own-setpoint-taken-for-anothers](own-setpoint-taken-for-anothers.md) turned this design down, since it wears a memory card out. From reading, each first setpoint now also waits for the card.

**Cause.** `Inverter::watch` empties the record after each release, and `Tenancy::set` fills it again.

**Fix.** That a model is given back is noted at most once in ten minutes. So four spells take three writes, and a day 288 at most.

**Test.** The case of this name. Its finder allowed two writes: see [why it allows three](../changed-tests/carried-readings.md).
