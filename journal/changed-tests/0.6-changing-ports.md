# Changed tests: devices change their ports

A device that gets no answer now [takes a new port](../dead-flows.md), and so would walk out of a fault that names its ports. No limit, wait or verdict has changed.

| Tests | Before | After |
|---|---|---|
| All that call `block_udp`; `added-gateway-strands-tunnel`, `routes-keep-device-from-tunnel`, `tunnel-reload-strands-devices`; three faults in `audit/agent/tests.py` | They dropped UDP on the ports that the device had when the fault began | They drop it on those, and on every port from which the device sends later. `harness/home_firewall.py` knows those by the process's group |
| `audit/agent/run` | Any user, in a user namespace | Root, since a user namespace has only one group |
| The namespace of `runtime/tests/runtime/neighbours.rs` | Its LAN had an IPv6 address | It has none, so that the kernel's own packets don't enter the new tests' counts |
