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

## A busy link passed for the dead

The table above had no other traffic. Linux's queue is shared, so ten foreign datagrams of 1,200 bytes at 20 Mbit/s hold a socket still for 4.8 ms. It was replaced, and so was each fresh one behind it,
until the queue of 1,000 overflowed. Linux calls such a datagram sent. A reviewer saw 26 to 37% of the commands dropped, and 0 to 3% without the other traffic.

| Option | Verdict |
|---|---|
| A longer look | 150 dead neighbours cost one look, and no length outlasts every burst |
| Ask netlink for the queue's backlog, or for unresolved neighbours | It takes the kernel's routing lock on the commands' path, and is blind to a path that is stuck in any other way |
| Transmit timestamps | They cost a message for each datagram |
| Tell the two apart by which datagrams leave | A run of dead neighbours and a stalled link look the same until one ends |
| **Do no harm in either** | Taken. A socket is still set aside after 200 µs, but watched, and its draining counts as the link's work. With `IP_RECVERR` the queue's refusal reaches the sender, which waits and sends that datagram again |

Five fan-outs of 2,048 copies of 200 bytes, each behind 20 foreign datagrams, at 20 Mbit/s with a queue of 1,000, on a busy machine:

| | Counted as sent | Carried, of 10,340 with the others' |
|---|---|---|
| Before, three runs | All | 5,213, 5,079 and 5,363 |
| Now, five runs | All | All |

With a queue of 5 and a burst of 1,000, all 1,000 counted as sent and 9 or 10 left. Now the rest count in `datagrams_dropped_interface_queue`.

A refusal is waited out only while sockets are set aside. Otherwise it may be one destination's, as with a class for each customer, and would hold up all others.

I had rejected `IP_RECVERR` above because old ICMP errors make other sends fail. They do, so a send that fails is repeated while the socket has such errors to show. A healthy send has no new system call.
An ICMP error that the kernel hands to a sending socket costs up to three. The speed of a fan-out was not measured again.

**Still not counted:** what a queue such as `fq_codel` drops after it has taken it, what ARP gives up on, and acks and welcomes. Those leave through sockets that also receive, where ICMP errors would wake and interrupt the reader.
