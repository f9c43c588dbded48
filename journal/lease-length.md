# How long a lease lasts

## The problem

A takeover took 370 to 417 ms, and after a site's loss that was most of the time in which a region had no fresh command. The goal was 250.
A standby must wait out the old lease, so nothing but a shorter lease can shorten it.

The lease has a second job. A command expires with the lease under which it was sent, and a device dates it by a clock that it knows only
as well as its last round trip and the drift since. A shorter lease therefore makes devices on slow links drop commands that were in time.

## Options

Share of commands that expire on arrival, from a Monte Carlo model of the links and the dating rule. It is a model, not a drill.

| Lease, ms | Greeting period, s | Home and mobile links | LTE, 25 ms median and 80 at p99 | LTE-450, 40 and 150 |
|---|---|---|---|---|
| 400 | 30 | 0 | 0 | 0.05% |
| 220 | 30 | not run | 0.15% | not run |
| 220 | 20 | 0 | 0.06% | 2.9% |
| 130 | 10 | not run | 5.8% | 35% |

The 400 ms lease is on main up to the parent of ca39a2d. The 130 ms one was only modelled.

| Takeover, ms | 400 ms lease | 220 ms lease |
|---|---|---|
| Seeded simulation | | 203 to 228, and up to 248 if the holder is only deaf |
| Drills | 370 to 417 | 213 to 233, and 247 once in a void run |

## The choice

220 ms, with a greeting every 20 s. It is the longest lease that meets 250 ms. The price is 3% of commands on LTE-450, where the link alone
misses the 100 ms. A renewal follows, so such a device is late and not lost.

## What went wrong, and what is not known

- A handover to the home site left a gap of 445 to 515 ms between renewals, which the audit found: the old holder stopped renewing just before
  one was due. It now renews as the handover begins (17847f2).
- A shorter lease is lost by a shorter stall. We did not compare how often leases move needlessly under load with the two lengths.
