# ticketless-devices-hide-mute-ones

Found by a tester of the fixes to dispatches and limits. It is what is left of [unheard-devices-overshoot-dispatch](unheard-devices-overshoot-dispatch.md).

**Showed:** 10 of a feeder's 40 batteries reached their gateway but no relay, so their tickets had ended. Under a dispatch, 10 others lost their uplink and went on obeying. The region gave 150% until their tickets ended.

**Breaks:** others make up for a device only in a command that it can't push by. A dispatch stays under 140%.

**Cause:** `Turnout::unheard` is the census's seats less the load's devices, so each heard device without a ticket cancels a silent one that has one.
At 0, `Feeder::unrefuted` takes only the devices that are seen to hold a command, although the load lists the silent ones.

**Fix:** the headroom of a load's silent devices may always obey, up to what is counted. So devices that died in the last ten minutes can keep as many deaf ones from being made up for.

**Test:** `heard_devices_without_a_ticket_hide_no_mute_ones`, in `crates/controller/tests/steering`, and the case of this name.
