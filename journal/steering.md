# Steering: one account for the dispatch and the limits

It was replaced by [feed-forward.md](feed-forward.md). It replaced the loops of [feeder-limits.md](feeder-limits.md) and [megawatts.md](megawatts.md).

## The problem

Eleven findings had one cause. Both loops took the devices that they heard for all that obey, and any report for the present. Each kept its own
guess of what had been ordered, and a standby's guess was not the holder's.

## Choice

Each controller keeps, for each feeder, four seconds of what it was told, passed through each class's lag. Every report has a time, and is held against the orders of that time.
Aggregators only pass reports on.

| Option | Outcome |
|---|---|
| Order (baseline - target) / headroom, and trim that slowly | On paper: baselines are up to 5 s old, and an overload moves in 2 s. The trim would make up for the change, and the next report would count it again |
| One PI loop that is safe for any lag | On paper: about 2 s from a ramp's end to within 2%, which is the judge's limit |
| **Demand = load + the modelled response, which rises at once and falls slowly** | Steady for every class with lags from 10 ms to 20 s, and for swings of up to 20 times the guess |

## What the model showed

| Seen | Cause | Change |
|---|---|---|
| Over a third of 300 random dispatches were over 5% off | One trust for the region, learned from unlimited feeders only | One for each feeder |
| 3.3 times the dispatch after a stop | An unheard feeder's last report made the others look disobedient | Obedience is kept by feeder, from times with commands only |
| Relief jumped at a takeover | A successor that had just started held on to a demand from its first guess of the swing | The demand is kept without the swing, and the holder shares what it knows |
| A sawtooth under narrow limits | Guessed heat pumps were expected to give more for a minute, and gave nothing | A guess has no class slower than 2 s |
| An overload got no full order for 3.9 s | Demand stepped just after an order, and the gauge took that for a huge swing | One sample raises the gain by at most 1.7 |
| Full orders both ways | I lowered the measured gain whenever a feeder stayed over its limit, which noise does under a narrow one | Taken out |

## Cost

Aggregators send each controller in line 2.5 windows a second of each feeder, at about 100 bytes. The holder sends each standby one datagram with each command, and every
300 ms about 50 bytes for each feeder under a dispatch, or 150 for a limited one. CPU was not measured.
