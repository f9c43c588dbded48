# failover-forgets-slow-meters

**Found by** a tester of the clients and connectors.

**Shown.** Six chargers draw 42 kW, and publish together every 6 s. Ten batteries hold their feeder at its limit of 30 kW. Its gateway is killed 2.2 to 3.4 s after their values.
In 7 of 8 such kills, relief fell or ended, and the feeder drew 36 to 42 kW for 1 to 3 s. Meters of 5 s that publish in turn gave 42 kW once, and 33 kW in two more kills.
0.5.0 held the limit in most such kills, and had shorter overloads in the others.

**Promise.** `docs/internals/control.md`: what a silent device last drew outlasts the feeder's gateway.

**Cause, by reading.** The copy hasn't yet been told of these seats as silent. `Search::Silent` then passes them over, since their last window in the ledger is a carried one, and so recent.
The new owner's load ignores their carried readings too, so it lacks them until `Search::Rest` after 3 s, or their next value. That doesn't explain the overloads of 0.5.0.

**Tried,** on debug builds with one core each:

| Change | The case |
|---|---|
| None | Wrong in 1 run of 1, for 2.2 s |
| A carried reading that is a seat's first counts as a silent device's | Wrong in 2 of 3, for 1 and 2 s |
| That, and the first search also takes carried readings from the log | Wrong in 3 of 3, for 2 to 2.3 s. Two more runs were over the limit before a kill |

Neither was enough, so the loads were traced. **There was a second cause,** in `Turnout::told_or_last_w`. The batteries say in hellos that they lack acks, and are then heard by the new owner.
By number they passed for the six silent chargers, so their baseline of 0 replaced the chargers' 42 kW. The census had those 42 kW throughout.

**Fix.** A carried reading that is a seat's first counts as a silent device's. And hellos lower the last demand of silent devices only as far as the census has fallen too.

**Since then** the case was right in 10 runs of 11. In the other, the batteries also stopped giving before any kill, with the demand known, while the host withheld about a tenth of the processor time.
We take that for stalls of the case's own devices, and have not proven it.

**Cost.** One more branch for a reading that is carried or not the newest. If heard devices have lowered their demand since their last hellos, a fall among silent ones counts up to 20 s later.

**Tests.** The case of this name, and `heard_devices_that_lack_acks_do_not_speak_for_silent_ones`.
