# A thread for votes

## The problem

One thread of a relay read votes, answered hellos, copied the census, served the gateways' reads and listed the listeners. A tester measured votes that waited 55 and 62 ms behind a copy of 200,000 seats, against 12 to 20 otherwise, and 46 ms behind one list of 60,000 listeners.
On the worst day a relay has two million seats. Each piece of bulk work had its own limit, chosen for the votes' sake, and the limits added up.

## Options

| Option | Outcome |
|---|---|
| Smaller pieces of bulk work | Not built. Every new piece would need its own limit, and a copy would take longer |
| Votes on the thread that talks to other nodes | Not built. It would save 100 wake-ups a second, but commands would wait for a round of votes, and votes for a new roster |
| A second `Reception` that gets only votes | The tester's prototype, which cut the wait in a copy to 21 and 35 ms. It lost what votes tell the census, and shared one flag among all regions |
| **A `Teller` with its own thread** | Built |

The teller has the two sockets for votes, the voters' keys and the digester. What it shares with the reception is small:

| What | How |
|---|---|
| Panels, shares and controllers | The reception works an `Electorate` out from each map, and the teller swaps a pointer |
| Invitations to vote | An atomic time says that votes are ample. Only while they are not does either half take a lock |
| Who has voted, which ends a moved device's old claim | A list that the teller hands over if the lock is free, and else in its next round |
| A frame in the wrong socket | It is handed across with its time of arrival. The kernel sorts by a datagram's first byte, and the protocol allows any mix |

A drill's delayed datagrams came back behind an envelope, and so all to the socket for hellos. They now keep their first byte.

Lending a list of listeners has moved too, from the thread that takes commands to the reception.

## Short slices

A thread that wakes on a busy core waits for the end of the running thread's slice, about 3 ms. A step passes three of a relay's threads. Since Linux 6.12 a thread may ask for a shorter slice without privilege, and then goes first when it wakes, with no greater share.
The threads for votes, nodes and commands ask for 0.3 ms.

**Its gain is shown only weakly.** With 400,000 devices on 8 cores, the votes' thread waited 160 µs for a core at each wake-up, and 330 without. Those are single runs, and the host withheld 24 and 136 CPU-seconds. The loop's p99 was 68 ms in both.

## The price

Each relay wakes 100 times more a second. [relay-cost.md](relay-cost.md) has what a wake-up costs.
**Not measured:** the votes' wait in a copy on the built design. No code of a copy runs on their thread, and a test shows only that a round of votes leaves the hellos in their socket.
