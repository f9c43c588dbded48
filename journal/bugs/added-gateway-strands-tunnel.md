# added-gateway-strands-tunnel

**Open.** Found by a tester of the clients and connectors.

**Shows:** a gateway is added by the steps of `docs/operate/nodes.md`, and takes over a feeder. That feeder's tunnelled device gets no ack from 25 to 40 s later, while all direct ones do.
The tunnel logs nothing. By the code this lasts until the tunnel has its new file, and the device drops its readings after 10 minutes. With the new file and a SIGHUP, it is acked.

**Breaks** `docs/operate/nodes.md`: "All of this works while the cluster runs". The page names no tunnel, and nor does `deploy/machines`.

**Cause:** `carry` (`crates/tunnel/src/server.rs`) silently drops what is for an address outside the `servers` of its file. Nothing tells a tunnel of a new node, or makes the coordinators wait for it.
By the code, an added relay and a changed address do the same.

**Test:** `audit/cases/homes/added_gateway_strands_tunnel.py`.
