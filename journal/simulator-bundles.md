# What the simulator pays for a bundle

## The problem

Between a device's visit and the kernel, a reading cost about 90 ns in calm on a busy Zen 4: 30 for the cipher, and the rest in copies and in sorting out the frames that had crossed their link. A sweep
takes some 300 samples, of which a fifth are still on their links, in no order. So each run of arrived frames was a few frames long, and ended in a mispredicted branch.

## What was built

Readings and headroom reports wait in slots of one cache line, each with its key. A sweep copies every slot to the next free place and moves on only if it has arrived, which takes no branch. The
[cipher for many keys](cipher-for-many-keys.md) then seals all at once, and the real bundler gets one run.

| Share of the simulator in calm, in profiles of one drill | The sweep with its sealing | Of which the cipher |
|---|---|---|
| Before | 7.9% of 730 ns | About half |
| After | 5.8% of 620 ns | 2.1% |

A first version copied each slot to the stack and wrote it back in place, which stalled on its own stores. Noting only the places of those that stay is what the second row has.

## What stands in the way

A profile of a sixth of the worst day, in calm, on the same machine:

| Share | |
|---|---|
| 16% | Sending. Allocating, zeroing and filling the packet is 4, the way through loopback to the server's socket 8, and the route 1 |
| 3% | Sleeping and waking. It is 1% when the threads are busy |
| 2% | Receiving and polling |
| 3% | Copies: into the bundler, into the batch for the kernel, and of the frames that stay |
| 2.5% | Fan-outs and frames that travel on the wheel |
| 1.5% | Putting acks on their links, mostly a miss on each line |

The packets are those that real concentrators send, so they can't be fewer. A connected socket for each concentrator and server would save the route, and cost a system call for each. That was not tried.
