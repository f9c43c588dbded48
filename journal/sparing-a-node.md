# One test for sparing a node

**Problem.** `status --wait` asked whether each node looked well, and `site_losses` asked what would be left. Five bugs lay between the two: the wait passed, and the next restart ended all acks or commands.

**Chosen.** Both now ask `Rest`, in `aggregator/src/query/survival.rs`, which is the cluster without some nodes. The wait asks it for each single node, once every node looks well by itself.

Nobody knew whether two gateways that are not paired reach each other.

| Option | Why not |
|---|---|
| The reports' `unreachable` | It is empty a second after placement has parted the two |
| Aggregators or coordinators remember cuts | A roll restarts those too. A pair that was never tried stays unknown, and a healed one needs a timer |
| Refuse while one gateway is in every pair | With few or uneven feeders that is the healthy placement |
| Every gateway greets every other | It grows with the square of the servers |
| **Each greets two to either side, in the ring of their numbers** | Chosen. Up to five gateways, that is every pair |

**Cost.** A gateway sends up to four tiny messages every 0.75 s, on the lane that copies take. Gateways of 0.5.0 don't greet, so a cut between those can still pass.

## A node counts once it serves

A relay that came back without its public port passed the wait in 2 s, since deafness took 50 s of silence to show. The next restart left 0 of 40 devices following. Silence was the wrong evidence:
now a node counts only once it is seen to serve, in `aggregator/src/cluster/service.rs`. The reports of 0.5 already have all that this needs.

| Role | Counts when | Unless |
|---|---|---|
| Relay | It has heard a device, and 7 s have passed | None of its feeders runs |
| Gateway | It has taken readings, 2 s have passed, and not all its running feeders look for another | It has no running feeder, and is not bound to get one |
| Aggregator | The command reaches its public address | The command doesn't use that address |
| Controller, coordinator | As before. A standby has no device to serve, and its reports say which relays it reaches | |

The 7 s and 2 s are what devices need to complain that they don't hear the node. They make a relay's step in a roll take 8 s, where it was 2. I looked for proof in place of that wait: a hello that says that the last welcome arrived.
But a served device greets again only after 20 s, and one without a seat says so falsely.

"Every gateway must have served" would never end with three gateways and two feeders. So one without feeders is waited for only if evening out is sure to give it one: there are two running feeders for each gateway,
or it has the copy of a feeder whose owner has twice that feeder's seats. With a single running feeder, a gateway without its port can still pass.

Asking the public port from inside the cluster was the other option. That is not the devices' path, and many routers don't turn it back.

## Devices confirm a relay

The relay's 7 s had to become 12 when [devices grew patient](bugs/wait-passes-mute-relay-again.md), and would have to follow each later change of the firmware. Both objections to proof had an answer:

| Objection | Answer |
|---|---|
| A served device greets again only after 20 s | The relay prompts up to three devices of each feeder. Firmware of 0.5 knows that frame from revocations, and greets 3 s after its last hello |
| A device without a seat says falsely that it has missed nothing | Its hellos have no round trip, so it is no witness. Nor is one that is being handed new keys, since it then forgets its misses |

The proof is a later hello, to either relay, which says that this one's answer came. A relay counts once each of its running feeders has given that or [is unreached](../crates/relay/src/census/register.rs), and one has given it.

| Other option | Why not |
|---|---|
| One device's proof for the whole relay | A cut between the relay and some feeders would pass, which the timer had caught |
| A ticket that lasts 3 s in place of the prompt | A lost hello would then revert its device |
| A new field in the hello | Firmware of 0.5 could prove nothing |
| Any device's second hello, with no list of witnesses | Without a bound on the prompts, a fleet that starts would greet twice as often |

**Cost.** Up to three more hellos for each feeder and relay, once. A small feeder behind a concentrator, with no voter, first greets a restarted relay after up to 40 s, and the wait now lasts until then.

**A wrong guess:** that a hello's counter tells which relay and which greeting it is for. That holds for the Rust firmware, but the protocol only says that it rises. `examples/device.py` also dropped a prompt that came within 3 s of its hello, against the protocol, and now keeps it.
