# gateway-restart-forgets-deaf-devices

**Found by** a tester of the core, in 0.5.1. 0.5.0 has it too.

**Showed:** a third of a region's batteries got no commands, and the others made up for them. Their gateway crashed and started again at once. The dispatch fell to 65%, and was met again after 14 s.

**Promise:** a dispatch is met within 5%, and devices that are heard without commands are made up for within 6 s.

**Cause,** from reading: devices send no headroom report after a gap of under a second in their acks, so the gateway lacks each one for up to 20 s. A load's `idle` has only devices with a report.
`Turnout::obeying` in `controller/src/steering/turnout.rs` gives all unexplained headroom to the devices that hold a command, so the deaf ones seem to obey.

**Wrong guess:** that the restart of a controller, a relay or an aggregator would do the same.

**Fix:** the gateway [inherits the reports](offline-in-failover-overloads-feeder.md) from its copy.

**Left:** if both start again at once, the reports are lost as before.

**Test:** the case `gateway-restart-forgets-deaf-devices`.

**Lead:** the case was wrong once on crowded cores, with a debug build: short for 5.1 s, at 68%. The controllers changed places ten times in that run, which may be the cause.
But the copy also returns its reports only for the first `Doubt` of a boot (`return_heritage` in `gateway/src/gateway/copy.rs`), and its link to the gateway may still be down then. Neither has been shown.
