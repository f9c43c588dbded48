# The baseline

The tag `baseline` is the first state in which the main job runs from start to finish: `steady.toml` and
`direct.toml` exit 0. Nothing had been tuned. Later speed is measured against it.

```
cargo build --release
target/release/nordlicht drill drills/NAME.toml --out /tmp/NAME
```

One run each at 04be9b4, a few commits before the tag, on an otherwise idle VM with 32 AMD EPYC vCPUs.

| Drill | Exit | Loop p99 / floor, ms | Readings a server CPU-second | Bytes each | Ack p99, ms | Simulator lag p99, ms |
|---|---|---|---|---|---|---|
| steady | 0 | 53.9 / 42.6 | 648,000 | 2.87 | 485 | 1.3 |
| direct | 0 | 68.0 / 42.8 | 60,000 | 2.85 | 1,737 | 4.3 |
| storm | 3, void | 108.1 / 42.6 | 1,442,000 | 3.69 | 15,925 | 131 |
| heatwave | 3, void | 143.9 / 42.7 | 2,331,000 | 2.72 | 23,986 | 5,734 |
| fleet | never became steady | | | | | |

Server CPU-seconds over the run, by role:

| Drill | Gateways | Aggregators | Controllers | Relays | Coordinators |
|---|---|---|---|---|---|
| steady, 20 s | 6.7 | 1.0 | 3.1 | 3.2 | 1.4 |
| direct, 20 s | 18.6 | 1.1 | 2.9 | 42.6 | 1.5 |
| storm, 30 s | 98.2 | 3.4 | 5.9 | 14.6 | 2.6 |
| heatwave, 30 s | 100.9 | 4.0 | 5.9 | 12.1 | 2.6 |

What it told us: the simulator, not the servers, was the first limit, and at 100,000 devices most server time
was fixed cost. We had planned on 5 to 10 µs for a wake-up, and measured 33 to 46.
