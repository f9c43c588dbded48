# A minority without acks, and a return during congestion

[One budget](one-budget.md#placement) had given up two demands on placement. Both are [restored](changed-tests/restored-overload.md).

## A gateway that a minority can't hear

To keep twins on feeders of 25 devices from moving them, a mute gateway had come to need three quarters of its devices. So one whose acks missed a single access network kept its feeders for good.
A copy that is short of time opens only 320 joins a second for each feeder, so by reading even a wholly mute gateway could keep its large ones.

The twins were one or two devices, which is a count and no share. A feeder is now deserted if over 2% of its devices join, not counting two of them, or if three quarters do.
A gateway is still compared with its peers, and now by their true shares. Those under 2% had been rounded to 0, beside which 2.1% would have looked rare.

**Cost:** devices that can't read any acks, if they are all on one gateway, move its feeders once. Their joins then count as usual.

## A return during congestion

Two gateways at 75% lose each other's copies, and a third returns. It was made the copy of its 160 feeders at once, so both owners had to send it their readings through full links.
A feeder now doesn't go home while its owner can't reach its copy, though both have the time. Gateways that lack time still get their relief at once.

That alone would have been a regression. The same reports come from two busy gateways that are really cut off from each other, and for those the return had been the only cure.
No report tells the two apart, but congestion passes. So a silence of two minutes now counts as a cut however busy the two are, and for ten minutes after it a new one counts within a second.
That also ends a hang: a cut between gateways over 60% busy had never been repaired.

**Cost:** in that double fault, the returned gateway's feeders go without acks for up to two minutes. Devices keep their readings for ten.

**Test:** `busy_gateways_that_stay_cut_off_from_each_other_are_parted_before_devices_drop_readings`.
