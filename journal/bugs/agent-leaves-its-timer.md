# agent-leaves-its-timer

**Found by** a tester of the agent, in 0.5.0.

**Shown.** The agent left `WMaxLimPct_RvrtTms` at 3, which ended a limit that the owner wrote later.

**Cause.** A release wrote only the switch.

**Fix.** The words that it will change are saved before its first write, and put back after each release, also by the next start after a crash.

**Test.** The case of this name, which is wrong on 0.5.0.

**Cost.** The first setpoint after a release writes the timer again, and reads it back. A timer that 0.5.0 has left stays, as nothing tells what it was.
