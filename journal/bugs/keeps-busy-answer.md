# keeps-busy-answer

**Found by** a tester of the agent, in 0.5.0.

**Shown.** One "busy" during the scan left a battery unsteered, or made it a solar inverter, until a reconnect.

**Cause.** Every exception meant that a model was missing, or that the map had ended.

**Fix.** Exceptions that say only busy or away fail the scan, which is then repeated. Later they leave a model as it was last read.

**Test.** The case of this name, which is wrong on 0.5.0.

**Cost.** None.
