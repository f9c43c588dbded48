# Up and down are never added

## The problem

Five bugs of 0.6.0 had one form. Inverters can only be curtailed and chargers can only draw less, and steering added their headroom into one size, with `Swing::size`.
Every device of the model could go both ways, so no test showed it.

## The decision

`Swing` is now a `Ways<f32>`, and `size` is gone. The compiler listed its users, and each got a direction.

| Figure | Now | Showed as |
|---|---|---|
| Unheard devices that act like the heard | By the direction of what is delivered | [unheard-inverters-hide-weak-relief](bugs/unheard-inverters-hide-weak-relief.md) |
| The waiting share, and the longest wait | By the direction of each activation | [prompt-inverters-overshoot-relief](bugs/prompt-inverters-overshoot-relief.md), [waiting-inverters-inflate-ffr](bugs/waiting-inverters-inflate-ffr.md) |
| Whether a feeder is doubtful, spared or made up for | For each direction | Dead loads beside large inverters kept their part of a dispatch until their tickets ended |
| When the holding headroom last grew | For each direction | Not played. A rising sun would have excused relief that was lacking |
| A feeder's weight in the gain, and the obeying share of the energy | For each direction | Not played |
| Whether commands get through | In either direction | Not played |

The aggregator still adds the two to say whether most devices follow. No order rests on that.

## The waiting headroom on the link

| Option | Verdict |
|---|---|
| A new form of the claims | Controllers of 0.6.0 could not read it |
| Add the part up at the end | A relay of 0.6.0 would seem to say that all of it is down |
| **Add the difference of up and down at the end** | A relay of 0.6.0 says 0, so each direction gets half, as before |

The old sum is private, and `Claims::waiting` gives only directions.

## The model

Its devices may now act in one direction, be weak in one, be shaded, greet late and outgrow their rating. `tests/steering/unlike.rs` draws regions of them.
One thing in it was wrong: a device that waits applied a new ticket to an order from before that ticket, which showed a dispatch at 339%.
