# When a lane turns to a tunnel

A lane took any datagram for proof of its way. Routes come from any gateway and commands come unasked, so a home that blocked some UDP stayed silent beside a working tunnel.
Now only an ack or a welcome answers. [The protocol](../docs/protocol.md#through-a-tunnel) has the rule.

That alone would be worse than the bug, since a server's fault looks like a block:

| Fault | With the plain rule | Now |
|---|---|---|
| One relay is dead | Its devices greet only it between two routine greetings, so all go to the tunnels | Hellos to one relay alone move no lane while commands come |
| Two welcomes are lost by chance | The retry 3.2 s later moves the lane | It takes four frames |
| A gateway acks nothing, while others send routes | Its devices spend half of their time in the tunnels | 20% in the first minute, and then 11% |

**The connection has its own rule,** and any datagram but a route keeps it. Ending it whenever the lane fails looked simpler. But a handshake on a slow link takes over 2 s, and a new connection
has a new port, so a dead relay would cost the subscription with the live one.

The figures are from the unit tests of `crates/device/src/fallback.rs`.
