# What lies between a client and the aggregators

**Problem.** The client took an address for one aggregator, a connection for a working path, and a reply for an aggregator's. A tester put a firewall, a proxy and HAProxy between the two,
and each defeated the emergency stop:

| Between | Result in 0.5.1 | Now |
|---|---|---|
| A firewall loses its state | The stop took 15 s, or failed with a false cause | Five stops of five within 5 s |
| A proxy says 404 for its dead aggregator | Exit 2, and all devices follow on | The second address is asked |
| One of the aggregators behind an address lacks the coordinators | `/healthz` 200, and 4 of 4 stops failed | 503, and the order is sent again meanwhile |
| The balancer checks with `OPTIONS` | 200 from an aggregator that is cut off | 503 |

## Dead connections

| Option | Verdict |
|---|---|
| No pool | It doesn't help a connection that dies while its request waits, and costs the station 14 handshakes a second |
| A shorter timeout | An answer can rightly take minutes |
| A better pulse | Any pulse takes another connection. That was the bug |
| **The kernel probes the connection itself** | Taken: keepalive each second, and a user timeout of 3 s, which is what a silent aggregator already had |
| **An order has connections of its own** | Taken too, since 3 s is long for a stop. It costs one handshake an order |

`ureq` has no setting for either socket option, and doesn't export its TCP transport. So `client/connections.rs` has one of 100 lines, on an interface that may change with a minor version. The dependency is pinned to 3.6.

A read that fails at every address gets one more round on new connections. So a read of a cluster that is all paused takes twice as long to fail.

## One address, several aggregators

A pulse may reach the sound aggregator while the order waits in the other. But an order is small, and its key makes it act once. So it is sent again every 500 ms, and at once after a failure, round the addresses, 8 times in all.
The pulse now only says when to give up. When the order ends, its connections are closed, which withdraws the other copies. Files still go once, by the pulse.

The price: an order that nobody can take fails after 11.6 s, where it was 8, and one that rightly takes 4 s is in up to 8 requests.

Programs of our users retry as they like, so `/healthz` had to be right too.

| Rule | Why not |
|---|---|
| 503 without coordinators | All would fail together, and reads need none |
| The aggregator passes the order to another | It would serve `curl` too. But an order's date and its client's patience are read from the connection, so the rules of precedence would need a second form |
| **503 if it takes no orders and hears of another that does** | Taken. They tell each other in a gauge, since a new field would break the reports of 0.5 |

My first draft compared the two at once. When all lose the leader together, each then goes by the others' last reports for 0.75 s, and all fail. So an aggregator waits the 2 s for which it believes any word.

Left open: an aggregator that hears neither the coordinators nor any other aggregator, but most other nodes, says 200. It can't tell that from being the last one. Our clients get past it by their copies.

## Whose reply?

A JSON body with `error` proves nothing, since API gateways write those too. Aggregators of 0.5 send `Cluster-Time` in every reply once they have a map, so that counts. New ones send `Answered-By` always.
Any other refusal is worth the next address. So is a 401 for an order, since one aggregator may have missed a change of keys.

My first version held the 412 that tells a stop the map's version to the same test. A tester's proxy passed only standard headers, and the stop failed where 0.5.1's worked. A map version in `ETag` now counts too.
Behind such a proxy, other refusals are still tried at every address, and then reported with their text.

The false cause came from one clock for two things: a first attempt that timed out used up the time for contention. That time now begins with the first 412.
