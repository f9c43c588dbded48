# One agent for 2,000 inverters

## The problem

A new user steered 500 inverters exactly with one agent. With 2,000, coverage was at most 51% once commands flowed.

## The roofline

Each second, an inverter under an order costs 5 polls and 4 more Modbus requests, 5 readings, 2.5 acks and 6.4 commands, half of them copies. That is about 30 system calls, and so 60,000 for the park. At some 15 µs for a call and the work around it, that is a core.
Each device also checked each command's signature by itself. That is 6,400 checks a second, and all 2,000 of one command in a row. At 50 µs each they take 100 ms, of the 200 ms in which a command can be accepted.

## What each change gave

The case is `one-agent-serves-a-park`: 2,000 mock batteries, four Python processes that serve them, and the cluster, all on 8 vCPUs of a Zen 4. The host withheld 25 to 45% of those, and the disk was busy with other work, except in the last row. So these are single runs, and lower bounds. The builds have opt-level 3 and no LTO.

| Agent | Mean coverage | Dispatch given | Cores |
|---|---|---|---|
| As in 0.5.1, beside a debug cluster | 17% | It never had a reserve | 0.5 to 0.9, over half of it in Ed25519 |
| One check of each command on a thread | 28% | 3% | 1.0, with a flat profile and 46% in the kernel |
| And a thread for every 250 appliances, with at most 24 that save | 74% and 98.8% | 74% and 98% | 2.0 and 2.4 |
| And polls while the state is saved | 97.8% | 42%, since the disk took 70 saves a second | 2.3 |
| The same, with all files in memory | 99.7%, and 91% in the worst window | 99.8% | 2.4 |
| **The same on the disk again, once the host withheld under 2%** | **100% in every window** | 99.9% | 2.1 |

The case demands 99% of every window. It failed in all those runs but the last, and passed in one more just before that, whose figures were not kept.

**A wrong guess:** we took the signatures for the whole cause. Without them one thread served the park at rest, and collapsed under the first order, whose writes add half as many requests again.

**The first order** has each inverter save the settings that it found, before it changes them. That started 512 threads, which took 2.6 cores to fight over one folder, and an inverter was not polled while it waited. Now there are at most 24 to a crew, and the meter is polled meanwhile.

## Why crews

| Option | Outcome |
|---|---|
| Tokio's runtime with several threads | On paper. Inverters at one address share a connection through `Rc` and `Cell`, and every future would have had to be `Send` |
| One UDP socket for all devices, as a concentrator has | On paper. It saves the commands' copies, a fifth of the calls. The Modbus requests remain, and one lost port would silence all |
| **A runtime on each of several threads** | Built. Appliances are dealt out once, those of one address together. A home still has one thread |

## What stands in the way now

A device that misses its slot sends no reading for it. So whenever the host holds a thread up for 200 ms, one window lacks devices.
And a first order waits for two fsyncs for each inverter. One file for the park would need two in all.
