# lone-device-stays-unsubscribed

**Found by** `audit/scenarios/relays-few-powered.toml`, in one run of nine.

**Showed:** both relays restarted at 10 s, and one died at 16 s. At 17.7 s three devices of one feeder reverted.
With 700 feeders in place of 200, so that about three devices run on each, the first run had five such reversions. And 24 of 2,000 devices had no command from the restart to the end, 11 s later.

**Cause:** a device that is behind a concentrator and doesn't vote leaves a silence of commands to its neighbours, and greets one relay every 20 s. Where all voting neighbours are off, nobody subscribes the concentrator again.
Relays borrow each other's listeners, which is no help once both have lost them. The first routine hello then subscribes it to one relay alone.

| Option | Outcome |
|---|---|
| Such devices greet when they lack commands | Not built. A second without a controller would bring back the [storm of hellos](../greetings.md) |
| Relays make one device of each concentrator a member | Not built. They don't know which devices have just gone off |
| The concentrator repeats an old hello | Not built. That would enter stale claims and uptimes |
| **Relays deposit their concentrators with the region's controllers,** and a starting relay borrows from those too | Kept. It uses the messages by which relays lend to each other, and needs no new firmware |

**Cost:** every 2 s, a relay sends each of a region's controllers one datagram for 40 concentrators. Controllers of 0.5.0 drop them.

**Left:** if both relays and all of the region's controllers lose their memory together, while the gateways go on acking, such a device waits for its next routine hello.

**Test:** `relays_that_restart_together_serve_every_concentrator_again`.
