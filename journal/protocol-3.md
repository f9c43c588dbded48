# Protocol 3

## The problem

Under version 2, whoever heard a command obeyed it, and headroom and `following` were optional. So the controller guessed who obeyed and with how much, and most wrong
results of 0.4 came from those guesses: 300% on a feeder after a blackout, 270% when batteries were switched on in a dispatch, and 40 kW "delivered" by a change of demand.
A stop lived only on the coordinators' disks. An ack named a slot and not its content, and a retry cost a gateway more than a new reading.

No firmware was in the field, so the protocol could change once, with no allowance for the old one.

## Being counted

| Option | Outcome |
|---|---|
| A latch: a device pushes from the first command that has counted one of its welcomes | Not built. After a restart of both relays and the controller, devices push that nobody knows of |
| The count as a reading of each relay's clock, on its anchor | Not built. It dies with the relay, and the two relays' sums must be united |
| That, with a bit in the hello for "my other relay has me" | Not built. The bit is stale after two restarts in a row, and then the sum is too low |
| That, with the other relay's boot in place of the bit | Exact, on paper. But it takes three more rules in firmware, and counts a device twice for up to 40 s |
| **Tickets from rolls that outlive their relay, and relays that copy each other's claims** | Uniting is the servers' work. The device judges each command anew, so all ignorance fails safe |

Two details make the bound exact. A relay keeps only the last claim, and a device can't know which hello has arrived, so *sending* a lower claim lowers every ticket that it holds.
And the whole hold must lie within the ticket's life, or a device would push for 2 s after its claim was dropped.

When should a device that is not counted greet? Every device is so for some 400 ms after its first welcome, and after a blackout needless hellos come just when relays shed them.
But under version 2 a device behind a concentrator had not needed its relays at all, and now it does. `drills/field/two-relays-gone.toml` has 30,000 devices, and a step 6 s after the second of three relays has died:

| An uncounted device | At that step |
|---|---|
| Greets every 3.2 s, and backs off like its neighbours | 950 are missed, and 427 still are 4 s later |
| The same, but backs off only as far as a voter | A p99 of 1,136 ms |
| **Is starved after 900 ms, as if no commands came** | 7 are missed, and the p99 is 906 ms |

That is one run each, and all three fail. No search is as good as staying counted: once the census kept the rolls of a silent relay, the drill passed at 67 ms.

A changed claim stays an unhurried cause, so grown headroom waits up to 3.2 s.

The ticket's life also sets the routine period, at a third of it. That gives rarer hellos, and short leases on limited feeders, with no further field.

## Outdated reports

The plan was one bit in a reading for "my last report is outdated". A device would clear it when it sends the next report, and reports are not acked, so one lost datagram would
bring the wrong answer back for 20 s. A reading therefore names its report, by an edition of two bits. It is wrong only after three lost reports in a row.

The bits are in the header, so they are no part of what is saved. The gateway's fast loop ended a run at each frame whose first byte differed, and now masks them.

Energy and delay travel only in the hello. A report must stay as long as a reading, so that a concentrator's datagrams are of one size, and it has no room left.

## The ack

It was all header, so two acks with one nonce were the same ack. A fingerprint doesn't fit that.

| Option | Outcome |
|---|---|
| The fingerprint as ciphertext, under the old header | Twins' acks would share a nonce, which is the very case that it is for |
| The fingerprint in the header, and the slots as ciphertext | With 32 acks on one first window, 4 million devices repeat a nonce about every 14 s |
| All in the header, with 12 bits of the window and 4 of the credit | Still 32 bytes. But every reader must guess the window, and only the fingerprint stops a replay after 14 minutes |
| **A counter of 40 bits in the header, and the rest as ciphertext** | 42 bytes, so 28 acks in a datagram where there were 37. The cost in CPU was not measured |

The fingerprint is a sum, so a gateway needs no order and no state for it: at a commit it adds up the new rows. A linear hash would let +1 W in one reading cancel −1 W in the next, so `print` has a second round.
It replaced the concentrator's second port, whose only job was to keep acks from a twin.

**Acks don't repeat yet.** A dense ack has room for 32 windows. But a device checks the sum against the readings that it still holds, so it would have to remember those that it has
settled, and a gateway would have to know which of its old rows are on two disks. Both belong with the work on overload.

## Retries

A batch has up to 120 readings under one tag, at 8 bytes each where a frame takes 38. The library sends at most 32, which one dense ack covers. The credit still counts readings and not frames,
since a gateway's work is per reading. Counting frames would have let a credit of 1 mean 120.

`drills/full-link`, cut to 20,000 devices and 24 s, at 135% with a queue of 340 kB. One run each, on four quiet cores, with development builds:

| Retries | Drain, s | Ack p99, s | MB across the link | Frames in the busiest second | Trains dropped |
|---|---|---|---|---|---|
| Single frames, and gaps halve the credit | 10.8 | 7.5 | 103 | 539,000 | 2,938 |
| **Batches, and no halving** | 4.5 | 5.2 | 95 | 166,000 | 4,132 |

So the halving went, and with it the rule that a direct device sends an eighth of its backlog: it now sends one more datagram a window, whatever its credit. More trains are dropped
during the shorter drain, and what that does to votes on the same link was not measured.

A saturated gateway's credit falls to a quarter. A mobile link loses about one reading or ack in 50, and the floor must leave ample room for that. The gain in a storm was not measured.

## Fewer rules?

The aim was fewer rules than version 2 had, and **it was missed**. I counted each condition that firmware must act on, and no layouts.

| Subject | Gone | New |
|---|---|---|
| Old firmware | Hellos of version 1; no key list; no headroom | |
| Not enrolled | Ask the other relay; both say so; a second answer in a row | Drop the tickets if the gateway agrees |
| Greetings | Urgent if both relays' clocks are lacking | Starved if uncounted; unhurried with news; the period goes by the ticket; the three bits |
| Seats | The second timer for a stranded seat; resending a moved reading after a welcome | |
| Retries | An eighth for direct devices; gaps halve the credit; probes when sampling has stopped | Batches; the fingerprint |
| Fences | The first reading of each relay's clock; the last signer's key | Younger than the last start-over |
| Tickets | | Which to keep; which counts; their worth |
| Stops | | Save; obey only a later arming; erase with a key |
| Reports | | Editions |
| **Rules** | **14** | **15** |

| | Version 2 | Version 3 |
|---|---|---|
| Words of `docs/protocol.md`, without vectors | 4,099 | 4,915 |
| Lines of `crates/device/src` | 2,041 | 2,344 |
| Lines of `examples/device.py` | 652 | 760 |

What was looked at and stays:

- **The ways past a concentrator** are ten rules, and the largest prize. One rule for both ways would probe the gateway with joins. But a route doesn't say which join it answers, and an overloaded
  gateway that answers one probe would draw the fleet off its concentrators. With slow probes, a dead concentrator's readings would take 8 to 18 s to move, where they take about 2.
- **One rule for loss,** by the sending time of the newest answered reading alone, would end the case of a device that has stopped sampling. But a late ack for a probed reading then makes the whole backlog look lost.
- **Forgetting all clocks at any disproof** is simpler, and would let one slewed relay stop its devices again and again.

## Costs and limits

- A device that relays turn away while a gateway still saves its readings pushes until its ticket ends, so for up to 60 s. It was 20 s.
- A device keeps one stop. A later disarming replaces a saved stop of the fleet, so if it then moves to another region of a cluster that has lost that stop, it obeys there.
- Two devices with one id and one boot count still seal different hellos, votes and readings under one nonce. A salt from the first welcome would mend the readings only, so it was not built.
- A simulated home takes 8 cache lines where it took 7, and its link 80 bytes where it took 64. What that costs a large drill was not measured.
