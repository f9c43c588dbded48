# Megawatts

## The problem

The product knew activations, and an operator answers for megawatts. A reading says what a device draws, and not what it would have
drawn or could give. The frames of readings were to stay as they are, and the servers could spend 5% more.

## Where a report meets a reading

| Option | Outcome |
|---|---|
| Sum the reports for each feeder, and take the feeder's power from that | On paper: every lost reading counts as delivered power, and nothing tells who is silent or doesn't follow |
| Save reports as readings are saved, and count from the planes | On paper: exact and countable again, but a second stream to copy, deduplicate and seal, and a dispatch would wait for disks |
| Have the controller work it out from the loads, and put it in the command log | On paper: durable for free, but not of any window, absent at coarser steps, and gone with the controller |
| **Pair each reading with its seat's last report at the gateway, outside the stored totals** | Delivered power is within 0.6% of the simulator's truth. It is not exact, and is lost where no aggregator ran |

I expected the look-up to cost 2 ns. It cost more than opening the reading: 4.2% of all servers' CPU against 3.9%, nearly all in
one cache miss. Loading the seat's entry along with its key, and making it 8 bytes, brought it to a fifth of opening the reading.

The report has 16-bit figures and a scale so that it is as long as a reading. A longer one would have given a concentrator's datagrams
different sizes, and those can't leave as one train.

`asked_w` counts devices that don't follow. Over followers alone, a region that obeys nothing would be asked for nothing, and look right.

## Dispatch

An integrator of the error was not built. A standby's would differ from the holder's by whatever either had missed, and a takeover would
be a step. Instead the aggregator says how far delivery fell short of the commands *that were in force*, whoever signed them, and each
controller smooths that. It is the same loop with the delay taken out, and any controller arrives at the same correction.

In the model (`crates/controller/tests/dispatch.rs`), for a fifth of the reserve:

| Gain, and the most that one window counts | Largest overshoot | Error after 5 s | With devices that give 70% |
|---|---|---|---|
| 0.25, a quarter of the dispatch | 4.2% | 2.5% | 3.0% |
| **0.4, 12%** | 3.9% | 1.4% | 2.1% |

The overshoot is the chargers and heat pumps arriving after the batteries have made up for them.

## What the runs showed

- Meters that average overrule for a window after every step, so the reserve dips by about a tenth. Overruling devices keep the
  operator's offset, so a dispatch counts their headroom, and the report gives an event's mean reserve and not its least.
- An aggregator that had just started recorded "no command in force" for windows whose commands it had not heard, and then had
  no cause to fetch the other's. It now records nothing for its first second.
- A dead gateway halved a region's known headroom for about 3 s. The dispatcher passes such windows over, and delivery stayed within 1.3%.

## Figures of 0.4

Each is one drill of release 0.4 or earlier on one busy machine, in the dev profile. [control.md](../docs/internals/control.md#tolerances) says how closely a dispatch is met. The fleets have the five makes of meter of `drills/meters.toml`, and the truth
is the record's `load_w`. `cargo test -p nordlicht --test api power` checks the first two on a small fleet.

| What | Figure | Method |
|---|---|---|
| `delivered_w` against the truth, from 1 s after a step | Within 0.6% | 60,000 devices; steps to 49.9, 50.07 and 49.7 Hz |
| What full activation gives of `reserve_up_w` | 82% after 1 s, 91% after 5 s, 98% after 28 s | The same |
| From holding back a region's commands to `NOT FOLLOWING` | 3.3 s, for 2 of which the last command holds | 30,000 devices |
| A report on 15 minutes of 2,400 feeders, all read from disk | 2.8 s | A drill's `history`, with one device a feeder. The work doesn't depend on their number |
