# Three outside tests of 0.6.0

Three models tested release 0.6.0 for about 45 minutes each, on real processes with two or three cores. None lost or doubled a reading. They found 23 bugs, each with an entry in [the list](bugs.md).

| Part | Finds | Worst |
|---|---|---|
| A checked record of clients | 7 | [Frequent orders held up a failover](bugs/streams-block-gateway-failover.md), and [loads that stopped inflated a dispatch](bugs/frozen-loads-inflate-dispatch.md) |
| Tunnels, slow meters, busy links and concentrators | 5 | [A ramp starved a concentrator's last devices](bugs/ramp-starves-concentrators-last-devices.md) |
| Keys, late duplicates and `deploy/machines` | 11 | [A rotation took the stop from the station](bugs/station-keeps-old-api-authority.md) |

## What held

- **The record.** Five runs had 1,090 faults and 1,596 orders with racing retries. 491,133 windows matched 1.1 million acks, and 54,793 repeated `final` answers never changed. Four plans of the outside check, with new seeds, checked 1.55 million more readings. A fifth has no verdict, since the check's own parser failed, probably on a flipped bit.
- **Tunnels.** Kills and restarts of relays, gateways, controllers and each tunnel released none of 12 inverters. A paused tunnel cost 5 s.
- **Slow regions** with meters out of step bore each site's loss with gaps of at most 0.7 s.
- **Late duplicates** of most datagrams, up to 25 s late: 59,382 readings were stored once in two soaks. A third soak's audit failed, and its log was deleted unread. The likely cause is the checker, which counted a saved reading without an ack as a fault. That is not confirmed.
- **Rotations** of four kinds of key, with a restore at each step, lost none of 6,905 readings.

The record had no restores, and judged neither time nor scale. The image was only read.

## Leads that nobody has followed

- With 60 streams a second, `clear-dispatch all` once failed after 15 s, because other orders kept coming first.
- `export products` counts a minute as whole if up to a tenth of its megawatts is missing, and the row doesn't say so. It once gave 73.0 Wh for 70.6.
- Two aggregators gave different `asked_w` for one window, unmarked, after all controllers had died while one was cut from them.
- By reading: a resume with `If-Match` gets no 412 for a later `droop`, `schedule clear` or `clear-setpoint`.
- By reading: each part of an enrolment takes one of the 4,096 remembered requests, so a few large ones push keys out early.
- By reading: recharging moves by all the time since its last call, so it steps after a long time without an estimate.
- Through a tunnel, outages of 0.7 to 1.2 s gave one reversion in 180.
- By reading: a tunnel's connection is given up after 5 s without an ack, so its devices may get none while acks take longer.
- By reading: SIGHUP would end a concentrator.
- By reading: in a region with one slow meter, a response ends 1.3 s into a stall of votes, where devices would hold it for 2 s.
- Not tried: a tunnel with 10,000 devices, a concentrator of several regions, IPv6, and random loss.
