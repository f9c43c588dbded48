# Feeder limits

## The problem

A hot feeder's order must follow its moving load five times a second, in both directions, and a feeder may not stay
2% over its limit for 2 s while its batteries have more to give. The controller doesn't know what they have: no
reading states a headroom. And it sees an order's effect about 320 ms late (links 45, the batteries' lag 100, a
window of readings 100, reporting the rest).

All figures are from `crates/controller/tests/limits.rs`, which closes the loop over one feeder of 1,000 devices in
virtual time (`-- --nocapture` prints them). Demand steps to 110% of the limit.

## Choice

A plain integrator was ruled out on paper and not built. To be stable with that delay it needs a gain near 1.3 a
second, and at 2% over the limit it would then take more than 5 s to reach the full order.

Instead, bound = (the part of past orders that the report already shows) + (load − target) / (assumed swing). The
bound doesn't depend on earlier reports, so it doesn't matter that every aggregator passes on the same one.

| Model of the delay | Assumed swing of a battery | Over the limit, 3 kW batteries | 8 kW batteries |
|---|---|---|---|
| One lag of 300 ms | 4 kW | 590 ms | Still ringing after 5 s |
| One lag of 300 ms | 5 kW | 670 ms | Rang, from the opposite order |
| Two lags of 160 ms | 5 kW | 760 ms | Settles |

I first blamed the gain. The trace showed the cause: one lag lets an order count at once, while reports show nothing
of it for 150 ms, so the controller took its own order for a rise in demand. The last row is kept.

## Empty batteries

If nothing responds, the formula creeps. So 900 ms over the limit gives the full order outright, which caps the
time over at about 1.15 s in the model.

A random drill (seed 194 of 12,000 devices) still read 2.0 to 2.4 s. A few devices carried the whole overload, so the
reported load scattered by several percent. Each dip under the limit restarted the wait, and the order went 1000,
985, 1000, 976, none of which is "all that they can". The full order now stays until the load is back at the target.

## Boost

My first thought was to make up the whole difference between a limited feeder's order and the activation. At 50 Hz
that would answer an overload by loading every other feeder, an activation with no cause in the frequency, and one
that a few lying power meters could set off. Boost now covers only what a feeder can't add to its order at zero
activation. It is found by bisection, since boosted feeders may meet their own limits.

## Narrow limits

`default-limit --w-per-device 4`, kilowatts typed for watts, made the fleet flip between both full orders about once a
second. The formula was innocent. Its margin, 3% of the limit, was less than the load's noise, so the feeder never
counted as back, and after 900 ms it got the full order. That carried the load far past the opposite limit. The wait was
kept by the load's size and not its sign, so the opposite full order came at once.

I took it for a fault of absurd limits, until I swept the model: 10 limits from 4 W to 4 kW a device, five sizes of
battery, four overloads, three activations and both directions, 1,200 cases with a steady demand.

| Rule | Cases whose order went both ways by over 3% after 10 s |
|---|---|
| Full order after 900 ms | 103 |
| The wait restarts when the load changes sides, and the full order is given only if, by the assumed swing, it can't take the load past zero | 0 |

Dropping the full order altogether was not tried again: "Empty batteries" is why it exists. Under a narrow limit with
weak batteries it can still come once, seconds late, when the formula has used up enough of the swing.

The sweep then showed a second way to oscillate. With batteries of 20 kW, four times the assumed swing, 228 of 240 cases
flipped, under wide limits too. No fixed guess is safe for every fleet, so the swing is now also at least what the devices report
as headroom, over 1.2. That leaves the usual fleet's figures as they were, and all 1,440 cases are steady.

## Headroom was scaled twice

The outside audit found feeders at a quarter of their limit being ordered to +14 while the region asked for -1000, for 2.6 s. No promise of the judge
covers that. The limiter scales the load of the devices heard up to the whole feeder, by up to ten, and it scaled the reported headroom with it. But
that is already a sum over the feeder. The last report before a feeder fell silent, or the first after a reboot, so gave ten times the true swing, and
bounds close to the last order. Now only the guess from the devices heard is scaled.
