# Any number of relays for a region

Four million direct devices need about 400 relays, and a region could have 8. A command named each relay's clock and rolls, and has room for 16 and 24.

## Commands

| Option | Verdict |
|---|---|
| Name only the coordinators' clocks | On paper. A device learns from a missing clock that its relay has died, and the rolls would still not fit |
| One copy for each relay, under one fence | On paper. A device takes the first copy, which may lack its roll, and concentrators know the second copy by its signature |
| **Ranges of feeders,** as for many limits | No firmware changes. Each range goes only to its own relays. Too many rolls now split a command too, where they left devices uncounted |

## Placement

Each range costs a signature and a row in the log, so neighbouring feeders should share their relays. And the busiest relay sets the time of a step.

| One region, 600 feeders, 60 relays | Busiest over the mean | Commands |
|---|---|---|
| Sections of consecutive feeders, which each choose up to 8 relays greedily | 1.49 | 28 |
| **Teams of 6 relays,** which each get a stretch of feeders | 1.07 | 5 |

With 402 relays and 12 regions it is 1.11 and 42 commands, and 1.11 and 28 after a site is lost. Teams use all three sites evenly, so a feeder's relay is no longer always beside its controller.
They are therefore formed only where a region has the load of over 4 relays.

## Votes

A region's votes don't grow, so each relay hears fewer. It now waits for fewer votes with news before it hurries, and expects fewer before it invites more meters.
In the model a step takes 20 ms with 40 relays, and 17 with two.

A controller does nothing for each device, but it still gets 100 digests and 50 answers to probes a second from each relay. That was not measured with hundreds of relays.
