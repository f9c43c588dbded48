# commands-keep-dead-port

**Open. Found by** a tester of home links, on 0.6.0.

**Shows:** a router changes its address, and keeps the old one for flows in use. What is sent from that address is dropped, and what is sent to it still arrives. The agent's battery is then unsteered for 105 s, in 3 runs of 3.

**Cause, by reading:** `PortWatch` takes any command for proof of the port. Commands come unasked, for the 100 s of the subscription, while every hello is lost and the ticket ends. The protocol's page and `examples/uplink.py` have the same rule.

**Not yet tried:** letting only welcomes prove the port. Relays shed hellos under load, so a device must then keep listening on its old port, or a busy relay would cost it its commands.

**Test:** the case.
