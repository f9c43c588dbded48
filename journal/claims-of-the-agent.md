# What the agent claims

## The problem

A claim has a baseline, and the protocol can't say that it is unknown. The agent kept the last one at any age, and its hellos made that look fresh: [tripped-solar-hides-overload](bugs/tripped-solar-hides-overload.md), [gone-car-curtails-neighbours](bugs/gone-car-curtails-neighbours.md).

## Without a measurement

The options were weighed by reasoning, and only the last was built.

| Option | Outcome |
|---|---|
| Claim 0 W | Right for a tripped inverter. But a charger whose link has failed may still draw 11 kW, and its neighbours would get that room, unmarked |
| A bit for "unknown" in the hello | Every server must learn it, and those of 0.6.0 wouldn't in a roll |
| **Claim any power that is known, and otherwise stop greeting** | The cluster already has rules and marks for a silent seat. No server changed |

The device greets for 6 s more, so that the relays hear that its offer has ended. A power that follows from a status is claimed and not saved, since nobody measured it.

## Under a limit that does nothing

| Option | Outcome |
|---|---|
| Lower the baseline, and the limit with it | Each passing dip or cloud would hold the appliance down for the rest of the order |
| Release it, and learn the baseline anew | The same, only later. Looking again every few minutes mends that, but would release all inverters under one cloud together, on a feeder in relief |
| **Keep the limit, and claim what the meter shows** | Delivered power and reserve are true, and the appliance can come back up to its limit. Once an order reaches below what it shows, that becomes the baseline |

Solar power is left out, since a passing cloud then [held it down](bugs/passed-cloud-doubles-dispatch.md) after all.
