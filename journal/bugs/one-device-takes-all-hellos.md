# one-device-takes-all-hellos

Found by a tester, before any release had it.

**Late control.** A broken device repeats its hello in 2,000 datagrams a second. Its concentrator then passed on 10 of 100 neighbours' hellos, and told the others to wait.
With a real cluster, 20 neighbours that rebooted took 3.3 to 4.4 s to follow commands, against 0.1 to 0.5.

Cause: the new [allowance of hellos](../bounded-greetings.md) was one for all links. I had reckoned only with firmware that keeps the protocol.

**Fix:** each link may send 5 hellos, reminders and notices a second, and 32 at once. Firmware sends 2.5 a second at most, and about 20 in a hurry.

**Left:** a link is a source address and port, so a device that changes its port for each hello gets a share for each. It could fill the concentrator's directory in that way before, too.

**Tests:** `a_link_that_greets_without_end_gets_only_its_share`, and the case `one-device-takes-all-hellos`.
