# restarted-agent-ends-owners-setpoint

**Fixed. Found by** a tester of the clients and connectors. 0.5.0 ends every setting that it finds.

**Shown.** The agent steers two batteries, and gives them back. Ten seconds later it is killed, as by a power cut. The owner sets a setpoint in model 704, and a ban on discharging in model 124. The next agent turns both off. After an orderly end it leaves them.

**Promise.** `docs/integrate/agent.md`: an inverter that holds somebody else's limit or setpoint only reports.

**Cause.** `Tenancy::on_connected` takes any setting for its own while `Record::found` is filled, which lasts from the first order until an orderly end. [own-setpoint-taken-for-anothers](own-setpoint-taken-for-anothers.md) names that as its cost, and the manual doesn't. It takes even what the agent never writes, such as a `StorCtl_Mod` of 2, or rates that are not each other's negative.

**Fix.** The agent forgets the saved words as soon as a model that it has given back is read without its timer. It takes no setting for its own that it never writes.

**Cost.** Two small writes to its disk, [at most in ten minutes](each-order-writes-the-card.md). If it dies during a setpoint or before the next such write, and the owner then sets one of the same form, nothing tells the two apart, and that is ended once.

**Test.** The case of this name, which is wrong on the build before.
