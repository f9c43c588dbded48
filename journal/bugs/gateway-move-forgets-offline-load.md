# gateway-move-forgets-offline-load

**Found by** a tester of control, in 0.5.0.

**Showed:** a site that draws 12 kW went offline, on a feeder of 20 kW that a setpoint held at 97%. A minute later the gateway was restarted, and the feeder went to 157%.

**Cause:** each seat's last reading was only in its owner's memory. The site's ticket had ended, so the new owner's loads looked whole.

**Fix:** the owner tells its copy of all silent seats each second, and its successor at a move. A copy gives them back to an owner that has restarted. A new intake also searches its log: at once for seats that were silent before the others, and after 3 s for all that have not come.
The log covers two gateways that restart together, a former owner of 0.5.0, and a device that goes offline during the move.

The log alone was not enough, since it has no baselines: a relieved battery would count with its power under orders. Handing on *all* seats was rejected too, since running devices would then count with old figures, and the first loads would look whole.
Inherited seats have that danger as well. So the controller remembers how many silent devices have no ticket, and doesn't count those towards a whole load.

The first version took a running device that it knew only from the log to have no headroom. The case `rolling-restart-dents-dispatch` then showed a dent of one battery in the reserve. Such devices now share the counted headroom that no report explains.

**Test:** `silent_devices_stay_in_the_loads_while_gateways_are_drained_killed_or_restarted_in_turn` and the next, in `rig/deterministic/tests/handovers.rs`. `a_new_gateways_silent_devices_do_not_pass_for_those_that_it_has_yet_to_hear`, in `crates/controller/tests/steering/inheriting.rs`.

**Cost:** a new kind of message, of about 20 bytes for each silent seat. The pause between two grows with their size, to 8 s. Up to two reads of the log for each move.

**Left, and [since fixed](power-cut-forgets-offline-demand.md):** after both gateways had lost their memory, an offline device counted with its last power, and not its baseline.
