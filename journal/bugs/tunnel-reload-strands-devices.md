# tunnel-reload-strands-devices

**Fixed.** Found by a tester of the clients, in 0.5.0.

**Broken promise.** Six devices use a tunnel, beside 30 direct ones. A gateway with a public IPv6 address is added, the tunnel gets SIGHUP, and three feeders move there.
Expected: all go on reporting. Got: those feeders' three tunnelled devices are silent 60 s later, until the tunnel is restarted. All direct ones are acked. 3 of 3 runs.

Breaks the tunnel's own word, "reloaded `servers`", and nodes.md: "All of this works while the cluster runs".

Cause: `carry` in `tunnel/src/server.rs` picks an IPv4 socket once, when the device connects, and ignores failed sends. Routes from the IPv4 gateways keep the connection from ending as idle.

**Fix:** each connection's socket serves both versions of IP, by the function that the agent uses.

**Test:** `audit/cases/homes/tunnel_reload_strands_devices.py`.
