# removed-tunnel-stays-trusted

The threat model listed it.

**Shows:** a tunnel is taken out of the cluster file, and its old files are run at another tunnel's address. An agent whose keys were printed afterwards used it. It can drop and delay that device's traffic.

**Cause:** devices ask every tunnel for the same name under one authority, and `rotate` has no step for that.

**Fix:** each removal gives the remaining tunnels a new key, and a certificate with one more name. Key files have the newest as `tunnel_name`, which the agent and the Python device ask for. Older key files find their name there too.

**Left:** a device with an older key file, or with firmware of 0.5.0, trusts the removed tunnel until it gets a new one.

**Weighed:** tying the name to the key list would reach every device, but a forgotten tunnel would then shut its homes out at each rotation. Cross-signed authorities need no new firmware, but the chain grows with each removal, and verifiers limit it.

**Test:** the case `removed-tunnel-stays-trusted`.
