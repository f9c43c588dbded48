# tapering-car-counts-as-delivered

**Found by** an outside test of 0.6.0.

**Shown.** A car tapered to 7 A under a limit of 15 A. The region showed 6,210 W delivered and 6,900 W of reserve.

**Cause.** The baseline stood still under a limit, even one that did nothing.

**Fix.** While an appliance stays far inside its setpoint, it claims what it shows: 0 W delivered, and 690 W of reserve. Capped solar power is [left out](passed-cloud-doubles-dispatch.md). [The options](../claims-of-the-agent.md).

**Test.** The case of this name.

**Cost.** A taper of under 1.6 A still counts as delivered.
