# returning-devices-overshoot-relief

**Fixed. Found by** the model of [the loops](../feed-forward.md).

**Shows:** an overloaded feeder's relief is sized for the devices that obey. If most of its headroom gets no commands and then gets them again, all give that order until a load shows it.
In the model, 93% of batteries that have six times the limit return, and the feeder feeds in 2.6 times its limit. It is beyond it for 0.3 s.

**Cause:** the devices stay counted, since their hellos arrive. So nothing tells the controller before they act.

| Option | Outcome |
|---|---|
| Cap relief at what all counted devices could give without passing the other limit | On paper. The feeder then stays overloaded for as long as the commands are lost, where the others could hold it. `a_few_that_can_hold_the_feeder_do` forbids that, and seconds of overload heat a cable more than a blip |
| A device that has been without commands needs a new ticket, and says so in its hello | Not built. It would end this, but changes the protocol, and delays every return from an outage by a round of the census |

**Ended** by [wrong-orders](../wrong-orders.md). The second option was built, but only for devices whose first command asks relief, so no other return is delayed. The feeder now stays at 97%. Tests: `devices_that_return_give_only_their_share_of_the_relief`, and the case of this name.
