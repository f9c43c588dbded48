# commands-keep-device-in-mute-tunnel

**Open. Found by** a tester of tunnels, on 0.6.0.

**Shows:** what one of two tunnels sends to the relays is dropped, one way only. The agent's battery is without its order for 101 s, beside a healthy tunnel, in 3 runs of 3.

**Cause, by reading:** the mistake of [commands-keep-dead-port](commands-keep-dead-port.md), in `Dialler::carry`. Any datagram but a route counts as an answer.

**Not yet tried:** giving a connection up when hellos to both relays stay unanswered. [One dead relay](../tunnel-lanes.md) must not do that.

**Test:** the case.
