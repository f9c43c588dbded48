# added-gateway-strands-tunnel

**Fixed.** Found by a tester of the clients and connectors.

**Shows:** a gateway is added by the steps of `docs/operate/nodes.md`, and takes over a feeder. That feeder's tunnelled device gets no ack from 25 to 40 s later, while all direct ones do.
The tunnel logs nothing. By the code this lasts until the tunnel has its new file, and the device drops its readings after 10 minutes. With the new file and a SIGHUP, it is acked.

**Breaks** `docs/operate/nodes.md`: "All of this works while the cluster runs". The page names no tunnel, and nor does `deploy/machines`.

**Cause:** `carry` (`crates/tunnel/src/server.rs`) silently drops what is for an address outside the `servers` of its file. Nothing tells a tunnel of a new node, or makes the coordinators wait for it.
By the code, an added relay and a changed address do the same.

**Fix:** a tunnel asks its relays for the cluster's gateways and relays once a second, and forwards to those too (`tunnel/src/servers.rs`). An answer needs the question's random nonce, and is no larger than the question.

**Not taken:** a step in the manual, which is one more to forget. Asking only about an address that a caller names, since anybody could then use up the questions.

**Cost:** one new datagram, which a relay of 0.5.0 counts as malformed. A hostile relay can now make the tunnels forward to any address.

**Test:** `audit/cases/homes/added_gateway_strands_tunnel.py`.
