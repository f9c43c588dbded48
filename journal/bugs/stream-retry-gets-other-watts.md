# stream-retry-gets-other-watts

**Open.** A tester of the clients saw it in 0.5.0.

**Shows:** a stream's setpoint of 50 kW is answered with `power_w` 50,000. A sale then clamps it. A retry with the same `Idempotency-Key` gets the same `map_version`, but 30,000 and `clamped`.
The order acts once, and each answer is true when it is given.

**Breaks** `docs/integrate/api.md`: "a retry gets the first answer".

**Cause:** the log remembers only the version. The aggregator works out `power_w`, `clamped` and `runs_out_in_s` for each request, from the reserve that it sees then. A dispatch's `runs_out_in_s` is made in the same way.

**Not tried.** The figures would have to enter the log with the order. That changes a frozen message and the stored outcomes, and each setpoint would wait for the reserve, which it now doesn't.

**Test:** the case of this name.
