# busy-writes-keep-reserve

**Fixed. Found by** a tester of the clients and connectors. 0.5.0 passes the case.

**Shown.** An inverter answers every write with "busy". After 35 s of full activation it gives nothing, the reserve still has its 4,000 W, and the log says `following`, with no warning.

**Promise.** The reserve is what full activation gives. `docs/integrate/agent.md` says that the last line of the log tells why an appliance does not follow.

**Cause.** `Inverter::write` passes over every `Passing` refusal, however long they last.

**Fix.** Three setpoints running that are not taken, over 3 s or more, bar the inverter (`sunspec/setbacks.rs`). A barred one used to offer again after a minute, untried. Now it must first take a write that changes nothing.

**Test.** The case of this name, which is wrong on the build before.
