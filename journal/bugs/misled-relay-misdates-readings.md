# misled-relay-misdates-readings

**Open for a relay that is ahead. Found by** an outside test of 0.6.0, as a lead.

**Showed:** a relay restarted behind a delay of 0.45 s in one direction. It set the clocks of up to 29 of 40 devices 230 ms wrong, so their readings were misdated, without a mark. No device reverted.
With 0.4 s on what the relay sends, the case found clocks 204 ms wrong for 75% of the time. With the delay the other way it was 203 ms, for 49%.

**Cause:** a node's first cluster time is the middle of a round trip. [The bounds on that time](../time-bounds.md) let nodes compare their times safely, but a welcome gives a device one time. A near peer can correct the relay, and here none was near.

**Fix of one half:** the devices still have the right time, and a starting relay already reads it off their votes, for the sake of blackouts. If its own time is over 20 ms behind their median, it now moves there, within the coordinators' bounds.
It does so only before it first gives devices the time, so the two never chase each other. Liars can't move it: it takes the median of at least a quarter of the seats or a quorum, and never leaves the bounds.

**Cost:** a relay with wide bounds waits for its tables before its 0.4 s of asking peers begin, since votes can't be checked without them. A relay whose bounds are within 20 ms is not concerned.

**Left:** the votes are late by their way up, so the time is only as good as that. [Without running devices](misled-relay-misdates-first-devices.md) the bug stays.
So it does for a relay that sends slowly, and is therefore ahead. At first the votes also set a relay back if it was over 100 ms ahead of them. That passed the case, but [misled relays whose time was right](slow-votes-set-relay-back.md), and was undone.

**Tests:** the case of this name is expected to fail. `misled-relay-backdates-readings` and `devices_correct_a_first_time_that_is_behind_and_late_votes_leave_a_good_one` show the fixed half.
