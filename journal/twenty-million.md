# Twenty million devices on 99 servers

## The question

Do the loop and the cost of a reading hold through the loss of a site in a storm, with 20 million devices on 99 servers, when no node waits for a core?
One machine can't say: with a twentieth of that fleet, [its 32 cores were full](hundred-servers.md), and 4 million devices don't fit on it either.

The smallest cluster that answers it has a machine for each server, since a VM's tunnel is one thread, and one for each 133,000 simulated devices, since
[more made the simulators late](sites-on-machines.md). That is about 250 VMs. `site-storm.toml` comes first, on a quarter of that: it tries the rig, and gives the cost at 4 million.

The [prediction](hundred-servers.md#the-prediction-for-20-million) was 39 cores, or 390 ns a reading. **The target is missed: no run passed, at any size.** `docs/scale.md` has the costs.

## Every run

Three sites 6 ms apart, chrony, and 30 or about 140 simulators. From the fourth run on, the VMs that lost the most time in a short probe were left out.
3a8e256c and ca552d25 differ in no Rust but a test. The last four ran two at a time on separate VMs, and shared the first host. `audit/check` read none of the records.

| Commit | Drill | Verdict | Worst edge, ms | Ack p99, s | Also |
|---|---|---|---|---|---|
| d6c552e5 | `site-storm` | Fails: safe, not live, late | 394 | 30 | 2,261 needlessly stale answers. One simulator stalled at that edge; the next worst took 119 |
| d6c552e5 | `site-calm` | Void, safe | 163 | 0.9 | 406 ns a reading |
| d6c552e5 | `site-storm` | Void, safe and live | 335 | 20 | 120 ms after relays were replaced |
| d6c552e5 | `national` | **Never steady** | | | No region had a controller for four minutes |
| 3a8e256c | `national`, 200,000 boots a second | Void before time 0 | | | 98 to 100 million acks a second. One simulator was 17 ms late, and gave up |
| 3a8e256c | The same with 10 million devices | **Collapses**; no verdict | Never | | My time limit ended the read-back. The backlog had not drained |
| ca552d25 | `site-calm` | Void, safe | Never | 0.95 | 475 ns. 156,351 reversions, and 46 readings refused, which I didn't look into |
| ca552d25 | `site-lost` | Void, safe | 1,006 | 3.2 | 110,799 reversions. 116 ms after relays were replaced |
| ca552d25 | `site-split` | Fails: safe, not live, late | 115 | 29 | 29,329 needlessly stale answers from 3.1 s after the cut's end, 5 readings unacked, 436 reversions. Causes not traced |
| ca552d25 | `site-storm` | Void, safe | 358 | 40 | 8,476 reversions. 133 to 183 ms after relays were replaced |

## The wall: a relay's full link stays full

Thousands a second, for the mean relay:

| | Datagrams in | Hellos answered, shed | Votes counted, too late | Tunnel busy |
|---|---|---|---|---|
| 20 million, 500,000 boots a second, after 5 s | 41 | 83, 3 | 13, 0 | |
| After 21 s | 76 | 90, 90 | 0, 20 | 94% |
| 10 million, calm | 22 | 23, 2 | 17, 1 | 50% |
| 38 s after the site's loss, 30 after the flood's end | 145 | 70, 155 | 0, 62 | 93% |

A relay sheds hellos when its socket has a backlog. Here the queue was mostly in the tunnel, ahead of the socket, so votes waited in it too and came too old to count.
Controllers without votes let their leases go. Devices without commands greet more, and in the end go past their concentrators with one hello to a datagram:
the relays' listeners rose from 17,000 to over 40,000. So the load outlives its cause. The counters show this order of events, but no experiment has isolated it.
[machines.md](machines.md#runs-on-the-way) had the same collapse with 4 million devices on four small relays.

**The one change is the rig's, and cures nothing.** With `boots_per_s = 200000`, and 256 neighbours booting together, a relay got 10,000 to 44,000 datagrams a second and the fleet attached.
The two parts were not tried singly. Near the end, up to two votes in five were late even so. A real fleet after a blackout keeps no such pace.

Not tried: replacing a lost relay for a few feeders at a time, devices that back off further while no relay answers, and more relays in place of gateways.

## Wrong guesses

- I expected the first wall at the site's loss. It came while the fleet was booting.
- The prediction counted cores. No relay's busiest thread was much over 85%, and what ran out was datagrams.
- Choosing VMs by their stolen time did not prevent void runs. The stalls move from one VM to another within minutes, and one stalled simulator of 30 spoils a p99.

## Also open

After the flood of the first `site-storm`, the gateways acked 23 to 26 million readings a second for 10 s, and then only 20 to 22, even with the site back. The map went through 420 versions.
0.3 had an ack p99 of 10 to 13 s there, and of 2 s in `site-split`. Those were other VMs, so a regression is likely but not proved.

## Cores by role, as the manual gave them

The mean cores in use by one server, before any fault. The last column is no steady state, and includes the drill's own process.

| Role, and servers of 33 and of 99 | 4 million | 10 million | 20 million, **predicted** | 20 million, median as attaching ended |
|---|---|---|---|---|
| Gateway (15, 66) | 0.47 | 0.34 | 0.46 | 0.64 |
| Relay (9, 18) | 0.16 | 0.21 | 0.25 | 0.39 |
| Controller (3, 6) | 0.18 | 0.27 | 0.38 | 0.27 |
| Aggregator (3, 6) | 0.11 | 0.23 | 0.22 | 0.36 |
| Coordinator (3, 3) | 0.07 | 0.11 | 0.15 | 0.36 |
| All servers, ns a reading | 475 | 593 | 390 | About 540 |
