# cut-off-relays-keep-devices

Found by a tester of the fix of [relay-join-is-shed](relay-join-is-shed.md).

**Shows:** both relays of a feeder lose the other servers, while devices still reach them. The map gives the feeder two sound relays, but after 40 s all 40 devices still greet the old ones, and have no commands.
If both relays die instead, all get commands again.

One such relay beside a dead partner is enough. In a drill with four relays, 600 of 1,200 bundled devices missed a step 15 s into that fault, and had no commands until it ended. With both relays dead, none missed it.
Without the step, the same drill passed as live, with a tracking of 64%.

**Breaks** `docs/protocol.md`, by which a device finds its relays when both "have been replaced", and the promise that commands reach devices.

**Cause:** a relay that hears no coordinator or controller still welcomes devices, and names itself from its old map (`Reception::on_hello` in `crates/relay/src/reception.rs`).
A device asks its gateway or the flashed relays only "while neither answers": each welcome resets `misses` in `crates/device/src/greeter.rs`, however long commands have been missing.

**Fix:** only a command proves a relay. A device that is starved, or whose commands name neither of its relays, now asks its gateway too: with every fifth urgent greeting, and with each routine one.
Having such a relay fall silent was weighed. It can't tell being cut off from the loss of all coordinators, in which rebooted devices need its welcome to send readings.

**Cost:** it needs new firmware. While no controller commands, a voter or a direct device sends a join every 4 s, and any other every 20 s.

**Tests:** `it_asks_its_gateway_about_relays_that_answer_and_send_no_commands`, and `audit/cases/control/cut_off_relays_keep_devices.py`.
