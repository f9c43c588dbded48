# full-relay-links

**Open.** Found by a tester of control, in 0.5.0.

**No control.** The known issue, on one machine. The way from 200,000 devices to the relays carries 3.4 times the datagrams of calm, about 29,000 a second, with a queue of 250 ms. All servers are cut off from the devices for 5 s.
Expected control soon after. Got 0% following 30 s later, while devices offered 41,000 datagrams a second against 8,500 in calm. During the outage they offered 450,000.

Promise: judging.md, no device stays at its default "while a controller could have served it".

Cause, from the code: without commands all members vote and devices greet more, and past their concentrators (`device/src/greeter.rs`, `is_due` and `attempt`). That keeps the queue full, so every vote is too old (`relay/src/reception.rs`, `on_vote`).

**Test:** `audit/cases/control/full_relay_links.py`.
