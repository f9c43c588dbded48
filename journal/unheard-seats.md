# Unheard seats are placed together

## The problem

A load is summed ten times a second. The usual seat is [passed over](join-by-seat.md), and any other is placed by the rule, at about 18 ns. That is an eighth of what a live device costs, and an overloaded gateway hears few of its devices.
With ten times the devices, the rule took 22% of the gateways' core. It came in lumps, which stretched each round of commits: 2.35 million readings a second were acked, and only 1.45 million of them on time.
`nordlicht load` sends no hellos, so none of its seats is usual even in calm. Real devices that lack acks greet every 4 s, and so never become [dormant](bugs/tenfold-devices-stall-gateway.md).

## The options

| Option | Verdict |
|---|---|
| Update the sum seat by seat, as words arrive and grow old | Each seat has six ages at which its part changes, and each reading would first have to take the old part out. That would cost the calm more than it saves |
| Sum a flooded gateway's silent feeders less often | Controllers would limit those feeders by older loads |
| Keep a second, compact copy of each hello for a vector loop | 16 bytes for each seat, and a further cache line for each hello in calm |
| **Gather a chunk's unusual seats into columns, if they are at least 64 of 512, and place them without branches** | Chosen. It costs the calm nothing. The rule is now written twice, and the seeded test of loads compares the two |

A seat without a ticket is also dormant after 2.6 s now, not 6.5, since nothing changes for it after that.

The file of baselines was written every 5 s, with five times the bytes for each silent seat that has no report. That took 9 to 19% of the core. From 250,000 silent seats on, it is now written as rarely as those are told to the copy.
