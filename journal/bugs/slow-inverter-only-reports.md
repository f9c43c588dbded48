# slow-inverter-only-reports

**Open.** It is the cost of [starves-its-meter](starves-its-meter.md).

**Shows:** a battery that takes over 500 ms for each request, or a solar inverter over 400 ms, offers nothing. With model 124, or an inverter that takes one point at a time, the bounds are 400 and 330 ms. Its readings are saved, and the log says why it is not steered.

**Cause:** a revert timer of 3 s may end after 2. In that time a battery needs five requests: a read of the steered model, the value, the switch, a poll, and the charge or another model.

**Tried:** the round had seven, and the bound was 300 ms: [slow-writes-fall-short](slow-writes-fall-short.md). Each of the five that are left keeps a promise:

| Without | What breaks |
|---|---|
| The read before each write | The agent overwrites a limit that somebody has just set |
| One of the two writes | Some inverters restart their timer only with the value, and others take a value only with the switch |
| The timer of 3 s | A dead agent's setpoint lasts longer. That number also marks a model as the agent's, and a round one would be other controllers' too |

**No order of the requests helps.** Over 400 ms, only four fit between two writes of the value. The read, the value and the switch take three of them, which leaves one place in each round.
The meter may be silent for 2.5 s, which is under seven requests, so the poll needs that place in every round. None is left for the charge, which keeps a battery above its reserve, or for the models that hold other limits.

**Built:** value and switch go in one request where they are neighbours, in models 704 and 123. That moved the bound from 400 to 500 ms, and `starves-its-meter` now demands that its battery of 450 ms is steered.
Only renewals are joined, and only for inverters that need it, since one may take the switch before the value. Such a one follows a change one round late. One that refuses the write only reports. The first try still lost the meter for 36 of 45 s: the first write is not joined, and that one round was too long. It now has a poll in its middle.

Some bound must remain:
a read, a write and a poll in 2 s allow no more than 667 ms.

Commands without votes, and OCPP's long profiles, don't help either. A timer that grows with the inverter's slowness would. But a dead agent's setpoint would then last 4 s, and unlike a charger's limit it may push at full power. So it stays open.

**Test:** `known_slow_inverter_only_reports`, in `crates/agent/src/sunspec/metering.rs`.
