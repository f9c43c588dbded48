# Waiting for the dead, and for the log

## A send buffer full of datagrams that will never leave

An outside check starved a concentrator's living devices by letting a fifth of them die. It imitated ARP with a queue, so the first
step was to see it on real ARP: 200 devices behind a veth pair, in a namespace of their own, with only renewals flowing. One run each.

| Dead of 200 | Sender | Commands for a living device in 12 s, of 39 | Longest gap | Now |
|---|---|---|---|---|
| 40 | Concentrator | 11.3 | 2.53 s | Not run |
| 160 | Concentrator | 3.0 | 3.17 s | 38, and 0.33 s |
| 160 | Relay | 6.6 | 3.08 s | 39, and 0.33 s |

Linux queues up to 208 KiB for each neighbour that it can't resolve, for 3 s, and charges that to the sending socket. The small
buffer that makes a fan-out wait for a slow interface holds about 150 commands.

The fault was wider than reported. The urgent lane drops when its buffer is full, the sysctl file was not meant for controllers,
and the default buffer is twice one neighbour's queue. So by arithmetic, two dead servers on a controller's LAN could have cost it its leases.

| Option | Verdict |
|---|---|
| A large buffer | 2,000 dead neighbours hold 425 MB. It also needs a sysctl, and gives up waiting for a slow interface |
| Lower `unres_qlen_bytes` | A setting is no fix, and one datagram for each of 150 neighbours still fills the buffer |
| Stop sending to the silent | They are silent for up to 30 s when well. The first 3 s would be lost anyway |
| `IP_RECVERR`, or netlink's neighbour table | Both tell of a death after the 3 s. The first also makes other sends fail with old errors |
| A socket for each device | Right for a concentrator, and not for a relay |
| **Abandon a socket whose buffer doesn't drain** | Taken. It needs no knowledge of who is dead, so it serves every role in one place |

A full buffer is watched for 200 µs at a time. While it shrinks the interface is at work, and the sender waits as before. If not, a
new socket joins the port, and the old one is closed; the kernel frees it with its last datagram.

My worry was that a slow interface would pass for a dead neighbour, and lose its back-pressure. 20 fan-outs of 2,048 copies, through
`tbf` with room for 1,000, on a busy machine:

| Interface | Dead | Median fan-out | Sockets replaced | Dropped by the queue |
|---|---|---|---|---|
| 20 Mbit/s | 0 | 168 ms | 0 | 0 |
| 100 Mbit/s | 0 | 37 ms | 0 | 0 |
| 100 Mbit/s | 20% | 30 ms | 52 | 0 |
| 10 Gbit/s | 0 | 10 ms | 0 | 0 |
| 10 Gbit/s | 95% | 12 ms | 245 | 0 |

A real card that reports its sent packets less often than every 200 µs would be mistaken for the dead. That was not measured.

The price was in the gateway. It receives through eight sockets on one port, and the kernel would have hashed arrivals onto the new
sending socket too. So a filter of 15 instructions now picks among the receivers.

## The log

A coordinator logs its grants on the thread that makes them, so a stalled reader of stderr stopped every takeover. Lines now go
through a queue of 1 MiB. I wrote it in place of taking `tracing-appender` because the last words needed the same path: a panic's
message, or the final error, would otherwise block and leave a half-dead process that no supervisor restarts. They wait for 1 s.
