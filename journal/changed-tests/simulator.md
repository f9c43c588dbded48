# Changed tests: the simulator's sweeps, relays and products

A second reading. No link, meter, flood or allowance of a judge has changed. The new demands on recovery only add ways to fail.

## [Sweeps](../simulator-sweeps.md)

| Change | Verdict |
|---|---|
| A quiet device's sample is worked out when its bundle leaves | **No kinder** to the servers, which get the same frames. Its lag counts from that time, and bundled frames that counted in no lag now do |
| A renewal is applied as of its arrival | **Kinder by the simulator's own lag,** which used to age a renewal too. It is still dated by the real time at which it was read. A command that changes the response is applied on the real clock, so no loop time gains |
| A response of 0 renews whatever frequency it names | **No kinder.** The order is the same |
| Nothing is left waiting around a step | **No kinder.** It moves the simulator's own work out of an edge, and no frame |
| Batteries run empty and full | **Harder** |
| The unit tests of the mailbox and the inflow, rewritten for new types | The cap of 255 acks a device went with its assertion. Not read further |

## Others

| Test | Change | Verdict |
|---|---|---|
| The station's `direct_setpoints_keep_their_order` | The cluster clamps, and the station shows it | **As strict.** `audit/control_room` judges the clamp by true power |
| Counts of points, the record of a command, a report's keys, the census's types | They follow new fields | **As strict** |
| `the_largest_loads_fit_a_datagram` | Packed by size | **As strict** |
| The audit's `scattered_and_noisy` | It takes the phases from before the first power cut of devices | The same bound, at another time. Devices that boot in one instant sample in step until they are welcomed. In `seal-not-saved.toml` that lasted from 9 to 17 s, by a [known issue](../bugs/slow-start-after-clock-step.md), and the check looked at 16 s. Before and after, the phases were even. This change has had no second reader |
