# tripped-solar-hides-overload

**Found by** an outside test of 0.6.0.

**Shown.** Three inverters tripped, and showed 0 W at 0 Hz. Their feeder stayed at 33,120 W of 25,000 without relief or a mark, still after 700 s.

**Cause.** A sample with an impossible frequency was dropped whole. The claim kept the last valid power, hellos went on renewing it, and so the controller counted 12 kW of sun that had gone.

**Fix.** A power that gives no reading still gives the claim, and the device greets at once to say so. The feeder is at 22,125 W. See [the rule](../claims-of-the-agent.md). An inverter that says it is off, beside a power that stands still, claims 0 W too.

**Test.** The case of this name.

**Cost.** None.
