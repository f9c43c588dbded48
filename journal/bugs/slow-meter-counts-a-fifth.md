# slow-meter-counts-a-fifth

**Open.** The manual listed it as a limit.

**Shows:** an inverter behind the agent draws 2,000 W, and refreshes its meter once a second. Its feeder's windows of 1 s show 400 W.

**Cause:** a reading counts for its 200 ms alone, so such a device is in one window of five.

**Test:** the case `slow-meter-counts-a-fifth`. `slow-miss-unmarked` has the dispatch on such devices, and accepts the mark `UNCONFIRMED`.

**No server can mend it with today's readings.** Those of a meter of 1 s are the same as those of a quick meter that has lost four in five, in the log and in the sealed files. The second must not be scaled up, and a `final` window must equal its own readings.
Nor can a reading count for the time to the next: a device that is switched off would then draw on.

So the device must say for how long each reading holds. Repeating the value in the agent says that, but breaks the promise that each reading is a new measurement, and control would take a power that is a second old for the present.
That leaves the reserved [slow reading](../agent.md#meters-that-refresh-once-a-second), which changes the stored blocks, the ledger and the recount. It has not been tried.
Meanwhile such windows have their true `coverage`, and the [verdict on delivery](../delivery.md) allows for the watts that they lack.
