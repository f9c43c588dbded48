# One reserve

## The problem

The aggregator worked out the reserve from the gateways' windows of power, with a copy of the controller's rule for limits. The copy had drifted: it counted room that the controller kept for others
([reserve-counts-room-kept-for-others](bugs/reserve-counts-room-kept-for-others.md)). And it rested on reports, which a feeder's new gateway lacks for a second. In a rolling restart the reserve fell from 15.5 to
4.2 MW, and a dispatch of 14 MW was refused while the fleet was delivering.

## Options

| Option | Outcome |
|---|---|
| Hand reports from gateway to gateway, or save them | On paper: it mends planned moves only, and leaves two formulas |
| Hold the last reserve for some seconds | On paper: a timer that also hides a true fall |
| The controller sends the reserve in a message of its own | On paper: it needs its own recall and its own file, or history has holes where commands have none |
| **The reserve is a field of each logged command** | It is weighted, recalled and stored as `asked_w` is. The aggregator's formula, and its test for a stop, are gone |

The cost is about 30 bytes for each command in history, and that a time whose commands are lost has no reserve either, where the gateways' files used to give one. So controllers now keep a day of commands on disk,
in the files that gateways use for power (`SpanFiles`), and the aggregators ask both at once.

[megawatts-lost](bugs/megawatts-lost.md) had held that this needs the coordinators' promises stored too, to prove the log whole. It doesn't: a holder numbers its commands, so a run without a gap in one epoch
proves itself. Only the moments around a takeover stay unproven.

## Marking a missed dispatch

The controller's own shortfall is known at once, and misses devices that give less than they say. The mean error over some seconds passes a dispatch that rings by 20%. So a region is marked for either the
controller's shortfall or a majority of 25 windows that are off by over 5%.
