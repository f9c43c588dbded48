# dropped-switch-is-offered-again

**Fixed. Found by** a tester of the clients and connectors, as a lead. A remainder of [dropped-switch-keeps-reserve](dropped-switch-keeps-reserve.md).

**Shown.** An inverter doesn't keep its switch on, and is barred. A minute later the reserve has its 4,000 W again, although nothing has changed. So each order finds that power lacking.

**Promise.** The agent offers only what an appliance can give now.

**Cause.** The trial writes the switch as it stands. That shows that writes are taken, and not that a setpoint is kept.

**Fix.** One that has dropped its timer, mode or switch offers nothing until a switch reads back as on. In an activation it gets a setpoint at its own baseline, which moves no power.

**Cost.** Once it is mended, it is offered only a second into the next activation. A restart of the agent offers it at once.

**Not taken.** A trial setpoint each minute. At an activation of 0 the agent leaves the appliance to itself.

**Test.** The case of this name, which is a long one, and wrong on the build before. CI has `one_that_has_dropped_a_setpoint_offers_nothing_and_is_tried_with_its_baseline_in_an_activation`.
