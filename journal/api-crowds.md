# Sharing the API

Each limit used to refuse the newcomer. So whoever came first kept everything: 640 live streams filled the 512 connections, refused
ones included, and the emergency stop got a reset. Pages were limited by number, and 64 unread ones took 1.9 GB.

| Option | Verdict |
|---|---|
| Close refused connections | It mends that input. Silent connections lock others out just as well |
| A second port for orders | One more address to configure, and open to the same crowd |
| A quota for each token or address | A guess at how many clients there are, and idle capacity when there is one |
| **Displace, when something runs out** | Taken |

One table knows every connection. Requests with a valid token take a place, and all places together are under two thirds of the
connections, so a newcomer always finds an idle one to displace. Places and memory go from stalled readers, and from the token
that has the most. Replies are handed over in pieces of 64 KiB, which is how a stalled reader is known.

Room was not enough. One thread encodes the present state, so an order waited behind every runnable request, at each of its steps. Reads now start
one at a time, with a look at the sockets between them.

2,400 feeders on a busy machine, one run each:

| Crowd | Before | After |
|---|---|---|
| 640 live streams | Stop, resume and query all reset | All answered |
| 64 unread pages of 100,000 | 1,869 MB; another token's query gets 503 | 850 MB, with pages over twice the size; 200 |
| 500 clients polling `/v1/feeders` | Stop in 1,310 to 1,350 ms | 150 to 220 ms, against 110 idle. Another token's query rose from 0.9–1.6 s to 2.4 |
| Regions' stream read at 10 kB/s | 58 s behind after 75 s | Ended, 18 s behind |
| Feeders' stream read at 1 MB/s | 35 s behind | Ended, 11 s behind |
| One region's stream read at 700 B/s | 61 s behind | 74 s behind, with larger events |

The 850 MB are the 256 MiB of unread replies, four threads that each build a page, and what the allocator keeps.

I took "nothing queues for a slow client" at its word, and looked for the lag in the server. It was in the kernel's send buffer, and in
events that grew to 10 s of windows and so made the reader slower still. The last row is the client's own receive buffer, which no server can see.

## Tokens

A viewer could read every household, and Prometheus holds a viewer's token. Putting the new role between viewer and operator would
have kept the ladder, but the link that `up` prints and every control room's tab hold an operator's token. So the roles are no longer
a ladder. An expiry follows the other claims, which leaves every existing token valid without a second format.
