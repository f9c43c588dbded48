# Publishing a feeder's least and most load

## The problem

No field or alert said that a feeder is, or may be, overloaded. `LIMITED` came from the commands, so it vanished just when relief did: under an emergency stop, a feeder drew 4.4 to 4.8 MW against a limit of 3.95 for 35 s, unmarked.
And wherever [steering](joined-steering.md) can't tell two worlds apart, the overload that it leaves was silent.

## Who works out the range

| Option | For | Against |
|---|---|---|
| The controller, beside each command. The prototype did this | It has the votes, so its range is narrower for the first 6.5 s of a silence | Nothing comes from a region without a controller. It needs a new message. And its range is the demand less the order, so it shows devices that don't obey as within the limit |
| **The aggregator, from the loads that it passes on** | It starts from measured power, and needs only a gateway | It reads each list of loads once in a window, where it read none |
| The aggregator, from the windows | No new reading | Windows have only saved readings, and nothing of silent devices |

## The range

Heard devices count as measured. For the others it assumes as little as the verdict on a dispatch does.

| Devices | Draw |
|---|---|
| Slow meters between two readings | Their demand less their order. Otherwise every relieved feeder with such meters would be at risk for ever |
| Those that tell their relays that they run | Their demand, less anything from none to all of the order |
| Quiet and gone ones | The same, or nothing |
| Oversized ones | What they say, or nothing |

The order is any that the feeder was told in the last 2 s, or any at all while the aggregator may have missed commands.
So a feeder whose readings are shed under relief is `at_risk`, although it is probably well: nothing measures that relief.

The range trails the true load by the age of the readings. In the model, while an order changes quickly, the true load was outside it by over 3% of the limit for up to 0.33 s.

## Unknown is not well

A feeder without a whole load is listed as `unknown`, without figures. If its last load was beyond the limit or needed relief, it stays `at_risk` for ten minutes, so that a gateway's death resolves no alert.
`unknown` raises no `FeederAtRisk`: a feeder that is enrolled before its devices are installed would raise it for weeks, and dark feeders have alerts of their own.

The alert waits 10 s, since relief ends an ordinary overload within 2 s. A viewer gets only the number of feeders with each mark, which the alert needs.
