# loose-bursts-end-carrying

**Fixed. Found by** a tester of the clients and connectors, and by one of the fixes. A remainder of [bursts-end-carrying](bursts-end-carrying.md).

**Shown.** A charger draws 11 kW. Every 2 s it publishes twice, 300 ms apart. Its feeder shows 3 to 4 kW, and two thirds of its windows are partial.

**Promise.** `docs/integrate/agent.md`: a slow meter counts in full.

**Cause.** `Rhythm` takes only gaps of up to 250 ms for a burst. With longer ones, the pauses still pass for outages, though they are half of all gaps.

**Fix.** Among slower values, the fourth longest gap is the usual one, if it is over the median.

**Cost.** A meter with four outages in its last 16 gaps is taken for one that sends bursts.

**Test.** The case of this name, which was wrong for its finder on the build before, and `a_meter_that_publishes_in_bursts_has_the_rhythm_of_those`.
