# limit-set-during-order-erased

0.5.0 has it too. The fix of [standing-limit-erased](standing-limit-erased.md) leaves it.

**Found by** a tester of the agent.

**Shown.** The agent caps a solar inverter at 0%. Another box then writes a lasting limit: 0%, with a timer of 0. When the agent's order ends, the inverter feeds in 5,000 W. A limit that is written after the order stays. A surplus of power can prompt both caps at once.

**Promise.** An inverter that holds somebody else's limit only reports (`docs/integrate/agent.md`).

**Cause.** `Tenancy::is_anothers` takes a borrowed model for the agent's own if either the timer or the value is as it left them. The next renewal puts the timer back to 3 s, and the release turns the cap off.

The other half showed once: under a cap of 50%, a limit of 0% that leaves the timer alone is erased too.

**Take care.** A restarted inverter that has lost only its timer shows the same registers: see [own-setpoint-taken-for-anothers](own-setpoint-taken-for-anothers.md). A fix must choose. To leave a cap only costs energy, while to leave a battery's setpoint gives power after a stop.

**Wrong guesses.** None. One run on overloaded cores passed, and was not traced.

**Fix.** A cap without a timer of 3 s or less is never the agent's. The registers are the same as in [own-setpoint-taken-for-anothers](own-setpoint-taken-for-anothers.md), so no rule is right in both. This one takes the safe error of each kind: a battery's setpoint is ended, and a cap stays.

**Cost.** An inverter that restarts with the agent's cap and without its timer stays capped until somebody lifts that. The log names it.
