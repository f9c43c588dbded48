# Transport

## The problem

The whole fleet is 20 million readings a second. In 1,200-byte bundles that is about 550,000 datagrams a second
in, and as many acks out. The budget for all servers is 250 ns a reading. Beside that, nodes exchange two very
different kinds of message: digests, commands and leases, which are worthless 100 ms later, and copies, windows
and Raft entries, which are large and may wait.

All figures are from `cargo run --release -p nordlicht-runtime --example transport`, on loopback in a 32-core
Xeon VM (Linux 7.3), pinned to 12 cores while compilers ran on the others. They are noisy, so every run is given.
On loopback the sender also pays for the receiver's half of the network stack. No real network card was measured.

## Datagrams: segmentation pays, batching alone does not

Nanoseconds of CPU for each datagram, two runs. One thread sends 960 and then receives them, so there is no wake-up.

| Way | Send 48 B | Receive 48 B | Send 1,200 B | Receive 1,200 B |
|---|---|---|---|---|
| `sendto`, `recvfrom` | 1320, 1229 | 477, 431 | 1196, 1310 | 500, 621 |
| `sendmmsg`, `recvmmsg`, a new address each time | 1264, 1161 | 393, 454 | 1584, 1637 | 653, 683 |
| GSO and GRO, runs of 2 | 472, 553 | 137, 191 | 1023, 862 | 430, 381 |
| runs of 4 | 262, 240 | 76, 80 | 560, 528 | 238, 229 |
| runs of 16 | 101, 68 | 33, 24 | 314, 269 | 138, 120 |
| runs of 48 | 35, 28 | 14, 11 | 226, 230 | 107, 100 |

`sendmmsg` saves nothing that can be told from noise, and at 1,200 bytes it was
slower. (That row copies each datagram into the batch and touches 1.1 MB, while the plain loop reuses one hot
buffer.) The cost is the trip through the stack, not the system call. Segmentation removes trips: a run makes
one, and with GRO on the receiving socket it stays one buffer to the end.

So `SendBatch` finds runs by itself: consecutive datagrams of equal length to one address, and one shorter one
after them. Callers only have to keep a destination's frames together. What can't be helped is a command's
fan-out and direct devices' acks, where every address differs: about 1.2 µs each.

nix's `sendmmsg` takes one set of control messages for the whole call, so all runs would share one segment size
and one source address. That is why `udp/sys.rs` calls libc.

A profile of a relay's fan-out showed 28% in `skb_set_owner_w`: four threads updating one socket's count of
queued bytes. Commands must leave from the address that devices greeted, so `DeviceSocket::sender` binds more
sockets to that port, with a filter that keeps all arrivals on the first. With four threads, sending and receiving
a datagram took 3.10, 2.04 and 2.38 µs on a shared socket, and 2.24, 1.94 and 2.30 µs on their own, run
alternately on a busy machine. That is better each time, but by much less than the profile suggested.

A buffer that GRO has coalesced is dropped as one, and the kernel counts it as one. The drop counter is therefore
a lower bound on datagrams.

## Wake-ups cost more than anything that they do

The first estimate was 5 to 10 µs for a wake-up. Four runs:

| What | CPU | Round trip, p50 |
|---|---|---|
| Sleeping 1 ms and waking | 46, 35, 33, 44 µs | |
| One urgent message, both ends | 45, 77, 46, 54 µs | 113, 180, 112, 136 µs |
| One bulk message of 100 bytes, both ends | 148, 208, 172, 154 µs | 372, 551, 408, 385 µs |
| One bulk message of 16 KiB | 159, 255, 223, 203 µs | 378, 640, 574, 498 µs |
| One bulk message of 1 MiB | 1.5, 2.0, 2.0, 1.3 ms | 2, 3, 3, 2 ms |
| Two idle, connected nodes for 3 s | 84, 127, 155, 105 µs | |

An urgent message costs one wake-up, and a lone bulk message three: the sender's link thread, the receiver's, and
its driver. The cipher is invisible below 16 KiB. A thread that ticks every millisecond takes 4% of a core before
it does anything. What follows from that:

- The urgent lane has no thread. The caller seals and sends, and the driver's own `ppoll` covers the socket.
- `flush` encodes all its bulk messages before it queues any, so the link thread wakes once.
- `Waker` keeps a word that says whether its thread sleeps. Waking a busy driver is one atomic swap.
- Dead connections are found by the kernel (keepalive and `TCP_USER_TIMEOUT`), not by pings, so idle links wake nobody.

In one run of the 28 nodes of `fleet.toml` with 60,000 devices (void: the machine was overloaded), the link
threads woke 3,700 times a second and took 0.32 of the servers' 2.2 cores. Running TLS on each driver's own thread
would remove those wake-ups, but would put a 128 MiB message in front of a lease. I did not build it.

## Two lanes

One lost TCP segment stalls everything behind it for at least 200 ms, which is twice the loop's deadline and half
a lease. So urgent messages are datagrams, and are never resent by the transport: the next one is better. Bulk
messages use TCP because they need congestion control, and the kernel's costs no wake-up for an ack. QUIC would
give both lanes in one library, but its datagrams share a congestion window and a task with the streams, which
is the coupling that the lanes exist to remove. I did not build it.

Each direction between two nodes has its own connection. That spares a rule for simultaneous dials. The inbox
gives peers turns and bounds each by bytes, so a gateway's backlog can't sit in front of a Raft heartbeat.

### After a partition

`transport outage` sends a bulk message every 10 ms. In a private network namespace, `ip xfrm policy add src
127.0.0.1/32 dst 127.0.0.1/32 dir in action block` dropped all packets silently for a while.

| Cut, s | 0.3 | 0.8 | 1.5 | 1.9 | 2.5 | 3.3 | 5.1 |
|---|---|---|---|---|---|---|---|
| First message after the heal, ms | 98 | 675 | 549 | 107 | 459 | 143 | 362 |

Short cuts end with TCP's next retransmission. After about 2.3 s the sender gives the connection up, and from
then on a fresh SYN leaves every 500 ms; left alone, the kernel would back off for as long as the cut had lasted.

## Keys for the urgent lane

It must work from a node's first millisecond, a gateway must not speak as or read anybody else, and adding a node
must not touch the others. These were judged on paper:

| Option | Why not |
|---|---|
| One cluster key | Any gateway can forge a lease grant |
| A key for each pair of roles | My first plan. But a gateway holds the gateway-coordinator key, so it can speak as a coordinator *to other gateways*, and read what they are told |
| Keys exported from the TLS session | Forward secrecy for free, but leases would wait for a TCP handshake after each restart, and fail when the bulk lane does |
| Static Diffie-Hellman | Each node needs every public key, so a new node means new configs or a handshake |
| A table of random pair keys | A new node changes every file |

Chosen: nodes are ordered by when they were provisioned. Each has one secret, and the key of a pair is a keyed
hash of the younger's name under the older's secret. The older derives it when it first hears the name. The younger
is given it by `init`. Every pair has a key of its own, and a new node brings all that is needed.

AEGIS-128L's nonce has room for 64 random bits and a 64-bit counter, so nothing is saved to disk, and a wiped or
rolled-back data folder can't repeat a nonce. The price is that a restarted receiver accepts a recorded datagram
once. Every protocol here has to survive a delayed duplicate anyway.

## The drill's disk

SIGKILL leaves the page cache intact, so a server that skips its fsyncs would pass. An undo log, rolled back at
the next start, would leave the folder wrong between the kill and that start, which is when a drill copies,
tears or reads it. So unsynced writes stay in the process, and reads see them laid over the file. A new file has a
hidden name until its folder is synced. A property test compares it with `MemoryDisk` across power cuts.

The first version kept each write in a fresh vector. A commit of 256 KiB took 1,000 and 810 µs of CPU, against 381
and 225 on the real disk: page faults on memory that the allocator had just returned. With one reused buffer it
took 909 and 244 µs, against 1,000 and 191 (the first of those runs was disturbed by other writers).

Faults arrive as a file that is renamed into place and watched with inotify, so they outlive a restart with no
further code. One took effect in 153 to 288 µs at p50, and within 2 ms at p99.

Cuts act on whole messages, not on packets: without root there is no packet filter. So a drill's cut doesn't
break TCP connections, and the table above is the evidence for real ones.
