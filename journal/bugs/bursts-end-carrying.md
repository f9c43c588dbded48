# bursts-end-carrying

**Fixed. Found by** a tester of the clients and connectors. A remainder of [slow-meter-counts-a-fifth](slow-meter-counts-a-fifth.md).

**Shown.** A charger draws 11 kW. Every 2 s it publishes its state twice, 50 ms apart, as a bridge does that publishes for each changed value.
Its feeder shows 1,078 W, and 46 of 51 windows are partial. With one message each time it shows 11 kW.

**Promise.** `docs/integrate/agent.md`: a slow meter counts in full, and carrying ends when the next value is overdue by a quarter of the meter's longer gaps.

**Cause.** `Rhythm::overdue_ms` takes every gap of over three times the median for an outage. With bursts, half or more of the gaps are the short ones within a burst, so all the true gaps are left out.

**Fix.** If the median gap is under 250 ms, the third longest is the usual one. Short gaps are joined, so that a long burst doesn't crowd the pauses out of the last 16.

**Cost.** A quick meter with three outages in 3 s of values is taken for one that sends bursts.

**Failed.** Taking the median of the long gaps: two outages and one late poll set the rhythm again.

**Test.** The case of this name, and `a_meter_that_publishes_in_bursts_has_the_rhythm_of_those`. Both are wrong without the fix.
