# slow-inverter-only-reports

**Open.** It is the cost of [starves-its-meter](starves-its-meter.md).

**Shows:** a battery that takes over 400 ms for each request, or a solar inverter over 330 ms, offers nothing. Its readings are saved, and the log says why it is not steered.

**Cause:** a revert timer of 3 s may end after 2. In that time a battery needs five requests: a read of the steered model, the value, the switch, a poll, and the charge or another model.

**Tried:** the round had seven, and the bound was 300 ms: [slow-writes-fall-short](slow-writes-fall-short.md). Each of the five that are left keeps a promise:

| Without | What breaks |
|---|---|
| The read before each write | The agent overwrites a limit that somebody has just set |
| One of the two writes | Some inverters restart their timer only with the value, and others take a value only with the switch |
| The timer of 3 s | A dead agent's setpoint lasts longer. That number also marks a model as the agent's, and a round one would be other controllers' too |

**Test:** `known_slow_inverter_only_reports`, in `crates/agent/src/sunspec/metering.rs`.
