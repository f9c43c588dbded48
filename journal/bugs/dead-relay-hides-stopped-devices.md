# dead-relay-hides-stopped-devices

**Found by** a tester of the core, from a lead.

**Showed:** 40 batteries gave a dispatch of 30 kW, in a cluster with two relays. One relay was killed. Then 12 batteries that had voted through it were switched off.
The region gave 21 kW for all of the 40 s that were watched, and 23 kW in another run. The dispatch was marked as missed, but `reserve_up_w` stayed at 120 kW, where the running devices had 84 kW.
With both relays running, the others make up for the 12.

**Promise:** control.md: "If feeders are limited or devices stop, the others make up for them", and "A relay's death interrupts nothing". The controller's README gives that 3.5 s.
The reserve is "what its obeying devices would give".

**Cause:** `Feeder::count` in `controller/src/estimator/members.rs` keeps a dead relay's voters at their last number, and changes that only as the other relay's voters change.
So `Turnout::on_votes` takes the 12 for devices that run unheard and obey, though they send no readings either. By reading, that lasts until their tickets end, which takes up to 60 s, or until another relay has replaced the dead one.
[dead-relay-counts-off-devices](dead-relay-counts-off-devices.md) mended this only for devices that stop before the relay does.

**Fix:** a device that runs unheard tells its other relay that it lacks acks. So while just one of a feeder's relays sends returns, silent devices that have not said so within 6 s count as stopped.

**Test:** the case `dead-relay-hides-stopped-devices`, which [has changed](../changed-tests/dead-relay.md).
