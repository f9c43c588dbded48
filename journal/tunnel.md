# A way through firewalls

Some networks let only TCP 443 out. A device there could not join.

## Where the TLS ends

| Option | For | Against |
|---|---|---|
| In gateways and relays | No new process | Four connections for each device, and new ones at each failover. Handshakes and stalled sockets beside the commands |
| In a concentrator | Servers would pay the price of bundled devices | It bundles and fans out by feeder, and a tunnel's few thousand devices come from as many feeders. It would bundle nothing |
| **A NAT: one UDP port for each connection** | Servers and the protocol don't change, and it is 150 lines | Each device costs as a direct one. Linux gives out 28,000 ports, so one tunnel takes 10,000 devices |

Only the last was built. Its limit is by arithmetic: it has run with seven devices.

## Which way to go

The device library sends and receives as before, and a `Fallback` beneath it picks the way by the first byte of each datagram. Gateways and relays have a lane each, since a firewall may pass
one port and not the other.

The first idea was to send everything both ways until UDP answers. That fails where UDP goes out and nothing comes back: a relay answers only the first copy of a hello, which is the
one that came by UDP, and a gateway acks to where a reading first came from. So one frame in 10 s goes by UDP alone. If it is lost, that is a loss like any other.

A lane that hears nothing through the tunnel goes back to UDP after the same 2 s. So a dead tunnel needs no rule of its own.

A forged datagram can lure a lane back to UDP for 2 s. Whoever can send it can drop packets too.

## Who knows how a device is connected

An address can't tell: tunnels and concentrators may be behind a NAT, or on one machine. The device knows, and says it in a spare byte of its headroom report. That costs a gateway one byte for each seat.
