# own-setpoint-taken-for-anothers

A regression from the fix of [standing-limit-erased](standing-limit-erased.md): 0.5.0 passes the case.

**Found by** a tester of the agent.

**Shown.** A battery follows an order of 5 kW. It restarts together with its agent, as in a power cut, and keeps its setpoint and switch, but not its revert timer. It still feeds in 5 kW 15 s after an emergency stop. The agent logs that the model "holds a limit or setpoint that the agent didn't set". If only the battery restarts, it is released.

The inverter is a mock. It is not known which real ones forget only the timer.

**Promise.** A device without a valid command reverts to its default, and the agent releases its appliance at a stop.

**Cause.** Across a restart, only the timer of 3 s in the inverter marks a model as borrowed (`Tenancy::on_connected`). `borrowed` and `written` are in memory alone, and the record doesn't say whether the model was given back.

**Wrong guesses.** None.

**Fix.** The saved words of a model now also say that the agent may have left a setpoint there. It forgets them when it ends in order, or sees somebody else's setting.

**Cost.** After a crash, a battery's setpoint that another controller wrote in the meantime was ended once: [restarted-agent-ends-owners-setpoint](restarted-agent-ends-owners-setpoint.md).
