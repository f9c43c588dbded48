# One beat, and one sync for a pair

## The problem

A nearly idle gateway took 6 to 7% of a core ([gateway-cost.md](gateway-cost.md#the-fixed-cost)), which is up to 95 ns a reading at half of the fleet. No function stood out, and I had
taken that to mean that nothing could be done. Counted by event, and not by function, it is plain. On this virtual machine a wake-up costs about 25 µs in the kernel alone, and a commit of the log
540 µs. The main thread woke 150 times a second, and the log was synced 20 times.

Longer naps had been tried, and made commits late: a commit's message, its sync and its answer each waited for a nap to end.

## The design

- **Messages and disk results end a nap, and datagrams don't.** So a nap can last until the next beat, 50 ms, and no step of a commit waits for one. Loads are summed just after the
  sockets were read, so they are as fresh as before.
- **All timed work falls on a beat,** heartbeats and reports too. Only every second beat visits the feeders, and only those of which the gateway has anything.
- **Two gateways commit each other's feeders on the same beat of cluster time.** The earlier one's sync waits for the other's message, until the next beat at most. So one sync on each saves both directions,
  and a gateway syncs at most 10 times a second. Gateways' beats are up to 35 ms apart, so that the fleet's acks don't leave at once.

## What it gained

Two gateways with 140,000 devices each, in ns a reading. These threads' work changed in no other way. The main thread's gain can't be told from that of the rarer acks, which came with the same build.

| Thread | Before | After |
|---|---|---|
| Log | 19.7 | 8.6 |
| Links | 19.1 | 12.0 |

The main thread now wakes about 60 times a second.

## What went wrong

The deterministic simulation of overload found both of these.

| Fault | Cause | Remedy |
|---|---|---|
| Three gateways at 30% lost one, and drained in 4.8 s, not 2.0 | The last two had one partner each, so all their feeders committed on one beat, and took 130 ms | Above a load of 25%, a pair's feeders are spread over the round, and no sync waits |
| After a pause at 70%, the backlog took 32 s or more, with 33 allowed | A gateway at 97% that found its socket empty slept for a whole beat. The budget then saw a queue, and shed the backlog | A nap lets at most 6 ms of work gather. It now takes 28 s |

## Commits every 800 ms: not kept

With a round of 16 beats, and an ack from every commit, two runs alternated with the product's:

| Round | Gateway, ns | Log, bytes a reading | Ack p99, ms | Window age p99, ms |
|---|---|---|---|---|
| 400 ms | 170, 157 | 2.90 | 872, 868 | 584, 561 |
| 800 ms | 149, 154 | 2.49, 2.46 | 897, 901 | 1,059, 954 |

It saves 7%, and windows would miss their second. Every lost ack would also make its device look for another gateway. To repeat it, set `ROUND` to 16 and `has_next` to false.
