# new-home-address-strands-agent

**Fixed.** A home's router got a new address, and the agent was silent after 150 s, until it restarted.

**Cause:** its retries from one port kept the dead flow alive.

**Fix:** a lane without answers takes a new port. See [dead flows](../dead-flows.md).

**Test:** the case `new-home-address-strands-agent`, which also has a concentrator and the example device.
