# revoked-feeder-doubles-response

**Found by** a tester of the clients and connectors. 0.5.0 doesn't have it.

**Shown.** A region has two feeders of 20 batteries under the default limit, and answers 49.91 Hz with its droop. All devices of one feeder are revoked, and stop.
The others then give 46 kW where 23 kW are asked, for 45 s, and too much until 60 s. With 19 revoked, they give 37 kW for 24 kW. A manual setpoint is doubled too. A dispatch stays right, and so does a revocation of 16.

**Promise.** `docs/internals/control.md`: the activation follows the droop. `docs/concepts/power.md`: a droop or setpoint asks its share of the headroom heard.

**Cause.** The revoked devices stay in the census until their tickets end, while their feeder's default limit falls to 0. `Steering::allot` sizes what is wanted by `may_obey`, which has them,
and gives the limited feeder's part to the others as boost. It takes off the share of devices that don't run only where watts are asked.

**Fix.** What a limit withholds from devices that are not seen to run is not asked of the others.

**Cost.** If those are only mute, the droop falls short by that part.

**Tests.** The case of this name, and `nor_do_they_for_what_a_limit_withholds_from_dead_devices`, which was seen to fail without the fix.
