# A NAT that remembers a dead path

**Problem.** A home's router got a new address, and kept the old one for flows in use. The agent's retries kept those flows in use, so it was silent after 150 s, until it restarted.
The protocol demanded one socket of all firmware. A concentrator even found the same port again after a restart.

| Option | Why not |
|---|---|
| Fall silent until the flow expires | That takes from 30 s to many minutes, and nobody tells how long |
| A new socket when nothing at all comes | My first idea. But joins to the fallback gateway and hellos to other flashed relays are new flows, and are answered, while the old ones stay dead |
| One socket, replaced when either acks or commands stop | A gateway's outage would then end the subscription to commands every 10 s, and an unheard device greets only every 3.2 s |
| A socket for each server | A restarted relay learns devices' addresses from its partner, so both must see one port |
| **Each lane changes its port by itself** | Taken. Tunnels already show the servers a port for each lane |

Only an ack or a command proves a port. A lane without commands keeps its port if a third of its hellos are welcomed, so that a lack of controllers moves no fleet to new ports.

The patience of 10 s is a choice, and was not measured against others. A new port loses the acks that are on their way, so it must outlast an overloaded gateway's.

The tunnel's client needed nothing: it gives a connection up after 5 s, and each has new ports at both ends. The socket by which a tunnel asks relays for its servers did, and has no test.

**Left open.** If only one of a lane's flows is dead, as to one relay of two, the port stays until the other fails too. Firmware of 0.5 stays as it is.
