# relay-without-tcp-halves-feeder

**Found by** a tester of the core. 0.5.0 has it too.

**Shows:** 20 batteries give a dispatch of 30 kW on a feeder of 36 kW. One of three relays loses its TCP, and its UDP still passes. The dispatch is short for 28 of the next 35 s, and falls as low as 20%,
although the third relay takes over within seconds. If the relay loses its UDP to the other nodes too, nothing is short.

A one-way cut does the same, in which the relay hears no other node and is still heard. The dispatch was at 57% for 25 s with three relays, and until the run's end with two. That was one run each.

**Promise:** a dispatch is met within 5% (`docs/internals/control.md`). `docs/known-issues.md` lists when a feeder gives less than its limit allows, and one relay's fault is not among those cases.

**Cause,** by reading: returns go by UDP, while `Ask`, `Answer` and the detour `Via` all go by TCP (`CensusMessage::lane`). So the relay's new tickets are named, and no other relay can copy them.
`Feeder::unite` in `core/src/census.rs` then adds its return to the other's, until half of its tickets' life after its replacement. The double count explains 58%. The fall to 20% is not traced.

**Fix:** a relay whose asks go unanswered also asks in datagrams (`BriefAsk`), so copying needs no more of the network than returns do.
A controller drops the returns of a relay that has answered none of its last 15 probes, so one that hears nobody counts as dead.

**Weighed:** naming only one relay's new tickets. The controller can't tell which of the two will stay.

**Cost:** a datagram for every 60 feeders, ten times a second, to a relay that is silent. A whole register is never copied so. A relay that *starts* without TCP gets no map, and gives no tickets.

**Tests:** the cases `relay-without-tcp-halves-feeder` and `deaf-relay-halves-feeder`, and `so_they_do_if_only_datagrams_get_through`. Each was wrong without the fix.
