# full-relay-links

Found by a tester of control, in 0.5.0.

**No control.** The known issue, on one machine. The way from 200,000 devices to the relays carries 3.4 times the datagrams of calm, about 29,000 a second, with a queue of 250 ms. All servers are cut off from the devices for 5 s.
Expected control soon after. Got 0% following 30 s later, while devices offered 41,000 datagrams a second against 8,500 in calm. During the outage they offered 450,000.

Promise: judging.md, no device stays at its default "while a controller could have served it".

Cause, from the code: without commands all members vote and devices greet more, and past their concentrators (`device/src/greeter.rs`, `is_due` and `attempt`). That keeps the queue full, so every vote is too old (`relay/src/reception.rs`, `on_vote`).

**Fix:** a starved member whose last welcome took over 150 ms rests, as it would in calm, and speaks up when its own frequency changes. Its votes would have been too old anyway.
That takes 18,000 datagrams a second off the link for each region, and a controller can start from resting members. The first command ends the extra hellos.

Longer pauses between hellos were weighed. All members' votes alone take 25,000 of the link's 29,000, and every return from a plain outage would have been slower.

**Cost:** it needs new firmware. A link must still have room for every member's vote.

**Tests:** `without_commands_it_rests_while_the_way_to_its_relays_is_full`, and `audit/cases/control/full_relay_links.py`.
