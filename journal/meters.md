# Simulating real meters, and timing the loop with them

## The problem

Every simulated meter had 5 mHz of noise at a resolution of 1 mHz. The estimator came to depend on that, and no drill could
show it: with steps of 10 mHz, a drop to 49.75 Hz was never answered. Three simulations had three models of a meter, all kind.

## One model, without state

A meter that holds its value seems to need a stored value and a timer, and one that averages a buffer. The simulator has one cache
line for all that it knows of a device, and that was full.

`Meter` keeps nothing. Its bias and the phase of its updates follow from its draws, and its noise from the millisecond of its last
update, so a held value is worked out again, the same each time. The mean comes from a ring of running sums that a zone's devices
share. A device costs 8 bytes. The simulator, the estimator's model and the seeds use this one type.

The first run of `meters.toml`, at 24,000 devices, showed the estimator of that time missing 6 edges of 8. To be sure that the
meters were not at fault, the traced readings were held against the true frequency, second by second: the median error was 0 to 2 mHz,
with 7 mHz of spread on a level grid.

## Which meter is the median

Edges count from when the median meter shows half of a step. Ranking the kinds by `average_ms / 2 + update_ms / 2` and taking the
middle one is wrong for a mix, since holding meters update at scattered moments. With 25% quick meters and 75% that hold for 1 s, it gives
500 ms, while half of the fleet has moved after 334. The judge uses the second figure, which is the stricter.

The rule is about the frequency, and the law saturates. With every meter averaging over 200 ms, a step from 50 to 49.7 Hz asks for
half of the activation after 73 ms, and the step back after 127. Both count from 100. One run on a loaded machine had a p99 of 26 ms for the first, and
117 for the second. Large steps back to 50 Hz are therefore near the limit on such a fleet, whatever the estimator does.

`false_activations` had to move by the same delay. If all meters hold for 1 s, half of them show a past event for 500 ms, and no controller
could stop within 300.

## What lag is measured on

| On | Result |
|---|---|
| The order that the device acts on | A stuck meter drops every order that contradicts it. With a tenth stuck, the p99 would measure them and not the loop |
| The command that it applied | Chosen. It is also what stops an edge's clock |

Both were reasoned, and only the second was built. A jump counts as passing through every frequency between its ends. Otherwise an
estimate on its way through a step would be infinitely late, and so would one that lies between two milliseconds of a fast swing.

## Scattered ids

The first version scrambled a device's number with an invertible hash. It was dropped on reading the enrolment: seats are handed out in
the order of ids, and the simulator and the record know devices by seat. So each feeder's ids now rise with its seats, spread over all
32 bits and mixed among the other feeders'. To the servers that is any set of ids.

The drill enrols them through the API, as an operator does. Founding the cluster with them would not do in general: 20 million runs don't fit
the one message that founds it. But with `history`, all 180 past minutes of a trial then stayed stale, since they held readings of devices that
were not enrolled yet. So the cluster file takes `ids` for up to a million devices, and a drill with a past uses that.
