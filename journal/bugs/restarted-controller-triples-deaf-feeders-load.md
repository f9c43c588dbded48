# restarted-controller-triples-deaf-feeders-load

**Found by** a tester of the latest fixes. It is fixed for feeders on which any device reports headroom, and open for the others.

**Showed:** the frequency holds a feeder of 8 batteries at its limit. Its commands are lost for 35 s while its readings flow, and the controller restarts meanwhile. When commands arrived again,
the load was at up to 300% of the limit for 0.6 s. d6a1ee5 reaches 270%.

**Cause:** a new controller has never seen the devices hold a command. After 10 s it took them for firmware that never says so, and believed that they gave its push. So it thought their own demand
ever lower, and opened the bound up to the full order.

**Fix:** a controller takes firmware for that kind only if no device of the feeder reports headroom. Otherwise a push that no device confirms makes no room, however long it lasts. The first load in
which a device holds a command also voids the orders of the last load without one. Without that, the model still reached 104%.

**Tests:** `new_controllers_make_no_room_for_deaf_devices_of_which_any_report_headroom` in `controller/tests/steering/outages.rs` reached 329% before, and now stays under 103%.

**Cost:** firmware that reports headroom, but never says that it follows, gets only the push for which its measured load leaves room by its own word. After a fall of the demand, some room can stay unused.

**Left:** if no device of the feeder reports headroom, and no running controller has seen one hold a command, commands that are lost for over 10 s still end in an overload: 316% in the model.
A tester saw 235 to 300% on a real cluster, and over 120% for 2.8 s. 0.3.0 reached 272%.
`known_restarted_controller_triples_deaf_feeders_load` shows it.

**Why no rule tells those apart:** devices that get every command, never say that they follow, and have nothing to give send the same loads, reports and votes as deaf ones. Neither's load moves, so
room that waits for the load to confirm a step never comes. The first kind must get the full order, since only the guess of 5 kW a battery holds it back: `nordlicht/tests/concentrator.rs` demands
that. Doubting both for good failed that test. So both get the full order, as in d6a1ee5.

**Ended** by [steering by the census and the baselines](../feed-forward.md). Every device says whether it follows, and one that holds no command makes no room. The test is `nor_for_deaf_devices_without_baselines`.
