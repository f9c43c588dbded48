# lost-reply-refuses-next-order

**Open.** It is now an assumption of the manual, since no rule can be right in both of its worlds. It came with [the dates of orders](../order-dates.md).

**Found by** a tester of that change.

**Showed:** a stream's +50 kW acted, but its reply was lost. The sender's -50 kW, 3 s later, got 412 with "an order on the same subject came after this one was given". None had, and the fleet stayed at +50 kW.

**Promise:** `Given-At` is the time of the last reply, and gets 412 "if a later order has overtaken yours" (`docs/integrate/api.md`).

**Cause:** both setpoints have the same date, and `follows` in `state/dates.rs` lets the first to act stand. A sender that decides again after the 412 has a newer date.

The date alone can't tell this from [held-setpoint-replaces-newer](held-setpoint-replaces-newer.md). In that case the older request's headers arrive first, so the arrival could tell the two cases apart. It could not if the whole request is held up.

**Why it stays.** The cluster sees the same in both cases: two requests of one sender, with one date and two keys, seconds apart. So any rule fails one of them.
Letting the later arrival win reverses the power with a 200 whenever a proxy has held the older request. Refusing tells the sender at once, and the reply has the time with which the order passes.

The refusal no longer claims that a later order came, and says what to do. The manual tells senders to add 1 to the date of an order that follows another without a reply. The subcommands and the station date each order by itself.

**Looked at again.** Breaking the tie by the arrival of the headers would pass both cases, since `held-setpoint-replaces-newer` holds up only a body. But swap the two keys in this case, and it is that bug with the whole
request held in a proxy: the same bytes come at the same times, and the first reply is delivered in both. So that rule would fit the scripts, and bring the reversal back. Only the sender knows which it decided last.

**A third look** tried the one thing that the cluster knows beyond the bytes: whether its reply to the first order was taken. It helps in neither direction. A proxy takes a reply that it then loses, and the sender
of a held request may have had no reply for the second either. Nor does a shorter life for requests help, since a request's age is just what its date fails to tell.

**The test** plays both worlds: the second request is the newer, or it is the older and was held up whole. In both it demands a 412, and that the power doesn't move. With 1 added to the newer setpoint's date,
it demands that the newer setpoint is in force in both. The product has not changed, so 0.5.1 passes too.
