# setpoint-hides-no-effect

**Fixed.** Found by a tester who used 0.5.1 with slow inverters.

**Showed:** in a region without a controller, `stream` printed only `Done` and exited 0, while `status` said `CLAMPED to 0 MW`. A manual setpoint said nothing in any case, even under a stop.

**Cause:** [an earlier fix](setpoint-said-clamped-is-given.md) took a reserve of 0 for unknown, and the subcommand printed nothing for unknown.

**Fix:** `http/effect.rs` tells three states apart: no controller, a reserve from a recent command, and unknown. It words the warnings once, for the API, the subcommands, the console and the station's log:
`NO EFFECT`, `CLAMPED`, `UNCHECKED`, `ROUNDED` and `A STREAM IS RUNNING`. The coordinators keep them with the figures, so a retry gets the same.

`stream` exits 2 if the region gives nothing, as it does where the region is suspended. `setpoint` warns and exits 0, since operators prepare setpoints under a stop, and `all` may include an empty region.

**Not chosen:** refusing the setpoint. It would leave the older one in force, and a takeover would refuse good setpoints. Nor does the station confirm negatively: that means "may not have acted", and its `clamped` point is set.

**Cost:** a manual setpoint with a key takes a second entry of the log, as a dispatch does.

**Test:** the case `setpoint-hides-no-effect`.
