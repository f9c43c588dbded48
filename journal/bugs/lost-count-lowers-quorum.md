# lost-count-lowers-quorum

**Fixed.** It is what [new-controller-lowers-quorum](new-controller-lowers-quorum.md) had left, by reading.

**Showed:** during a long outage, all of a region's controllers lost their disks, or were down during an enrolment. Half of the running devices were then a quorum, even if that was under 16.

**Fixed in part** with [revoked-devices-stay-in-quorum](revoked-devices-stay-in-quorum.md): relays tell how many devices have run, and a saved count outlasts an enrolment.
The case `new-controller-lowers-quorum` now ends by wiping every controller, and was wrong there without the fix.

**What remained** needs both of a feeder's relays to restart in the outage, so that they know only the running devices. Then either of these lowers the quorum:

- All controllers lose their disks. No server that controls then knows the others from devices that have never run.
- Devices that have never run are revoked, or moved out of the region. They are taken for ones that have. That is the price of the fix, which would otherwise leave a region without control.

Only devices that hold a ticket obey such a quorum, and it is half of those.

**Fix:** [the quorum is in the coordinators' log](../logged-quorum.md). We had ruled that out because it seemed to need each device there. It needs one number for each region.

**Tests:** the case `lost-count-lowers-quorum`, which is wrong on 0.5.1, and `a_controller_that_starts_in_an_outage_goes_by_the_logged_quorum_until_an_operator_lowers_it`.
