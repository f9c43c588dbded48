# busy-charge-never-ages

**Fixed. Found by** a tester of the clients and connectors. A regression from the fix of [keeps-busy-answer](keeps-busy-answer.md): 0.5.0 passes the case.

**Shown.** A battery at 12% follows an order of 4 kW. Its inverter then answers every read of model 713 with exception 11, as when its battery management is away, and the charge falls to 5%. The agent goes on discharging it, and logs `following`. The inverter is a mock.

**Promise.** `docs/integrate/agent.md`: "No setpoint discharges a battery below its reserve". Over MQTT a charge counts for 2 minutes at most.

**Cause.** `Map::refresh` keeps a model as it was last read at every `Passing` refusal, with no limit on its age. That holds for ratings and others' limits too.

**Fix.** An inverter that has been too busy for a model for 10 s is not steered, and after 2 minutes the last words are dropped. Dropping them at once would have lifted a limit that can no longer be read.

**Test.** The case of this name, which is wrong on the build before.
