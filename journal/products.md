# Products, schedules, the stream of setpoints and energy

## The problem

Tried as a control room would use it, release 0.4 could sell nothing. A region had one symmetric droop as a share of whatever headroom it had, so it could give no agreed MW/Hz, and no two products.
FFR made from a steep droop let go after 1.5 s, and also fired at 50.35 Hz. A dispatch of 0.14 MW left 0.01 MW for a dip. No order had a start time. A setpoint every 4 s for 12 regions filled
the audit log in 9 hours, and a refused one left the one before it pushing the other way. Batteries at 1 to 13% took a dispatch without a word, and gave 33.0 of 37.5 kWh.

## Who knows of products

| Option | Verdict |
|---|---|
| Groups of devices, one for each product | Each needs its own census and share of a feeder's limit, and FCR-D's batteries idle while FCR-N's run empty |
| Curves in the command | More rules for firmware, and a device would start a response by itself |
| The controller adds up watts, and divides by the headroom that obeys | Chosen. The protocol is unchanged, and the fence, the stop and the limits never see a product |

The price is the order's step of 0.1% of all headroom. The pace had the same flaw: a change of under 1.1% waits up to 345 ms for a renewal, and that is over half of a product of 2% of the reserve. So the pace now goes by the
response's share of what is sold.

## FFR against the device's own check

A device drops a response if its meter is over 50 mHz from the frequency that the response answers. FFR must hold after the frequency is back.

| Option | Verdict |
|---|---|
| Name the trigger as that frequency | Every device lets go at 49.75 Hz |
| Send the hold as `offset` | Nobody can overrule it. One false estimate would push for 30 s against every meter, which breaks the promise to fail safe |
| Name 50.000 Hz throughout | Safe against an overshoot, and not against a false event |
| Name the present frequency, between the trigger and 50.000 Hz | Chosen |

With the last, the frequency moves while the response stays, so a move of 25 mHz is now reason enough for a command. Otherwise a quick recovery would drop the hold until the next renewal. One gap remains:
if a false estimate returns to 50 Hz, devices take up the rest of the hold, since no device remembers whether its own meter fell. They still drop it above 50.05 Hz, where the controller ends it too.
Fading it out between 50.02 and 50.05 Hz was considered, and is a droop steep enough to ring.

A setpoint goes into `offset` like a dispatch, and FCR into `response`. `boost` already made their watts add up where they are opposed.

Sized for all headroom, FFR would have given what full activation was measured to give after a second, 82%. So it is sized for the quick devices. Going by class was a wrong guess: a battery behind a gateway that polls it is as late as a charger.

## A false alarm

A schedule first counted as missed when delivery was 5% of the sold megawatts off. In `nordlicht up`, regions of 500 devices showed 9 to 12 kW as delivered while nothing was asked, which would have marked any schedule under 0.2 MW.
So a difference under 1% of the reserve, up and down together, is no miss. The same goes for a stream: setpoints of 10 kW had all four regions marked `DISPATCH MISSED`.

## Where schedules live

They are part of the settings, so leases are tied to them, and backups, the archive and a rebuild needed no new code. An update of the map carries only the regions whose schedule has changed, and none to gateways and relays.
Putting only the next quarters into the map would have needed a timer in the leader, and a schedule that stops without a majority.

A list of intervals for each product was the first design. Finding the first shortfall, which every `/v1/regions` does, then needs a sweep over seven lists, and a booking has to split and join them. One entry for each quarter makes both a loop.
The audit log keeps 8 bookings of an order, since it is bounded by entries and not by bytes. What was committed and asked of each product is in every logged command, for settlement.

The largest schedules were tried on `nordlicht up --devices 1000`, in the dev profile on four idle cores, once. A file of 34,720 rows loaded in 1.7 s. With 37,600 quarters booked, `nordlicht stream` took
0.09 to 0.19 s against 0.08 s with none, no lease changed hands, and the schedule outlasted a restart of every node.

## The stream

| Option | Verdict |
|---|---|
| From the aggregator straight to the controllers | Cheapest, but a confirmed setpoint would not bind a successor without a second protocol of agreement |
| Through Raft, outside the audit log | Chosen. A stream had been measured to add 0.1 kB to the log in 4 s |

The audit log was also what voided an order that came late, so a streamed setpoint keeps its own version for that. Its outcomes have their own queue: three a second would have pushed out the 4,096 that make other orders' retries safe, in 23 minutes.
The station used to clamp once, to 98% of a reserve half a second old. The controller clamps with every command, to all of it.

Versions were a wrong guess for setpoints that are held up. They void only an order whose sender has given up, since both the client and the aggregator try again with the newest one. A request of +4 kW whose body came a second late
replaced a newer one of -5 kW, and the devices followed it. So a setpoint is now dated when it is decided, and held against the date of the one in force. Against the time at which that one was saved, a slow setpoint would have voided its successor.

The coordinators hold a setpoint unclamped, and a dispatch's ramp started there: from 5 MW, clamped to 4 kW, a ramp to 2 kW gave 26 kW throughout. Only the aggregator knows the clamp, so a dispatch brings it along.

Each setpoint still makes a new map for every node, as a dispatch did. That was not measured at full size.

## Energy

A dispatch that would run out is taken, and says so. Refusing it was considered: but a refusal leaves the older order running, and scripts that order a day and clear it later would break.

Recharging by the rules alone has no resting point in a battery of under an hour: both ways are under 30 minutes at once. So it starts only when one side has under half of the other, and stops in the middle.

## A setpoint must say when it was decided

At first a stream's setpoint without `Given-At` was dated from when an aggregator began to read it, so that a plain `curl` would do. That is a guess: one that
waited in a proxy replaced a newer one. It is now refused with 428, by the check that a resume has, and the guess is deleted. A sender pays one header.

## Prequalification

A test needs a made-up frequency, which every device's own meter contradicts. So its power travels in the command's offset, which devices don't check.

| Who makes the signal | Against |
|---|---|
| The subcommand, as five setpoints a second | 22,000 orders for one test, each with the API's and Raft's jitter in the measured phase |
| The controller, as a dispatch whose watts follow the signal | The first draft. A dispatch lets quick devices lead for slow ones, and learns a gain. FCR does neither, so a fleet that is too slow or too weak could pass |
| **The same, but sized by the products' own function** | The way from the meters is left out, so the rules add 0.1 s |

In a model with a plain dead time, every product passes with 0.3 s and fails on stability with 2 s. We expected FCR-N to fail at 0.8 s, and it passes: that shows only at periods under 10 s, which the rules do not test. No full-length test has been run, and no operator has seen the logs.
