# cap-outlasts-release

**Found by** a tester of the agent, in 0.5.0.

**Shown.** An inverter that never turns `WMaxLim_Ena` off stayed capped for 3 s after a stop.

**Cause.** A release wrote only the switch.

**Fix.** It first writes 100%.

The value that was found is put back only once the switch reads as off. Otherwise a factory's 0% would become a cap with no timer.

**Test.** The case of this name, which is wrong on 0.5.0.

**Cost.** One more write.
