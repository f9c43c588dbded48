# After a gateway's pause, windows stayed open for up to 10 more minutes

**How it showed.** A tester of the core promises paused a gateway for 50 s. The windows that passed the horizon meanwhile were not `final` a minute later. In seed 2004499 such windows stayed `stale`, and all feeders on one copy, after a restart.

**Cause.** Only sealing ends a doubt of time beyond the horizon. A period was cut short for a new boot, up to the horizon of that moment, and not for a gateway that came back without one.

**Fix.** A period is cut short whenever a running gateway is awaited, or is the witness, for such time (`coordinator/src/history/sealing.rs`).

**Test.** The seed is kept, and failed before.
