# The storm and half the fleet, with repeated acks and one budget

Old is 1d9787c. New has the gateways and the simulator of 80d517d2, and lacks the fixes to products and slow meters just before that commit.

- All 12 drills were safe, and left no reading unacked.
- **The new commit failed one storm of three** as not live, while the host withheld much CPU time. In the other two
  its backlog had drained when the last fault ended. The old commit needed 6.6 s at best.
- **All three fleet runs of the new commit are void**, and one of the old. So the new commit has no pass at 2 million devices here.
  In those void runs its servers took 2.05 million readings a CPU-second at the median, against 1.58 million.

## Method

One virtual machine with 32 cores of an AMD EPYC and 128 GiB ran nothing else, on a host with other tenants. The commits took turns,
old first, three times each and without a warm-up. Each run played `drills/storm.toml` (1.2 million devices), and then
`drills/fleet.toml` with 2 million. The scenario files are the same in both commits, but each has its own simulator and judge.

```
CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release --locked --bin nordlicht \
    --config 'profile.release.package.nordlicht-gateway.codegen-units=1'
target/release/nordlicht drill drills/storm.toml --out storm
sed 's/4_000_000/2_000_000/' drills/fleet.toml >fleet-2m.toml
target/release/nordlicht drill fleet-2m.toml --out fleet
```

A role's ns are the whole CPU time of its processes, from `record/run.json`, over the acked readings. The simulator's are its CPU time
in the 29 s after time 0, scaled to 30 s, over the same readings, so they leave out any later drain.

**Withheld** is how long the machine's cores waited for the host's. It is known only for a whole run, both drills together.

| Run | Wall, s | CPU used, s | Withheld, s |
|---|---|---|---|
| old 1 | 128 | 1,681 | 81.9 |
| new 1 | 150 | 1,859 | 76.1 |
| old 2 | 120 | 1,465 | 40.9 |
| new 2 | 131 | 1,479 | 1.9 |
| old 3 | 117 | 1,296 | 1.1 |
| new 3 | 124 | 1,378 | 2.2 |

The host was busy for two old runs and one new run, so medians flatter the new commit. The last three runs compare best.

## Storm

Lag, loop, ack and window age are p99. The worst edge's raw p99 equals the scored one in every drill of both scenarios.

| Run | Verdict | Simulator lag, ms | Loop, ms | Ack, s | Window age, s | Drain, s | Unacked | Largest server, MB |
|---|---|---|---|---|---|---|---|---|
| old 1 | pass | 3.17 | 67.9 | 18.9 | 29.3 | 15.1 | 0 | 613 |
| new 1 | **fail: not live** | 2.60 | 65.6 | 20.6 | 42.2 | 18.3 | 0 | 461 |
| old 2 | pass | 1.95 | 66.3 | 11.5 | 29.0 | 7.0 | 0 | 430 |
| new 2 | pass | 2.00 | 60.9 | 4.1 | 5.0 | 0.0 | 0 | 373 |
| old 3 | pass | 1.75 | 62.8 | 10.9 | 10.4 | 6.6 | 0 | 398 |
| new 3 | pass | 2.02 | 62.9 | 6.5 | 9.0 | 0.0 | 0 | 381 |

New 1 gave 9,889 needlessly stale answers, the first at 21.004 s, just over 3 s after the last fault's end. Its `goodput_share` was 0.84
and its `live_again_s` 10.9, against 1.00 and 0 in new 2 and 3. Its acks, windows and drain were also slower than those of old 1,
from which about as much was withheld. The old judge has no such limit of 3 s, so an old pass is the easier one.

| Run | Readings a server CPU-second | Gateway, ns | Aggregator | Controller | Relay | Coordinator | Simulator |
|---|---|---|---|---|---|---|---|
| old 1 | 1,250,714 | 575.8 | 35.0 | 53.5 | 110.7 | 24.4 | 2,176 |
| new 1, failed | 1,380,347 | 544.3 | 34.8 | 33.0 | 93.9 | 18.4 | 2,003 |
| old 2 | 1,583,465 | 411.4 | 27.0 | 50.9 | 110.7 | 31.6 | 1,676 |
| new 2 | 2,092,145 | 330.6 | 22.2 | 28.9 | 80.8 | 15.5 | 1,378 |
| old 3 | 1,699,095 | 384.8 | 23.0 | 48.7 | 102.0 | 30.0 | 1,509 |
| new 3 | 1,923,783 | 362.5 | 23.4 | 31.1 | 85.7 | 17.2 | 1,503 |

## Fleet, 2 million devices

Every run was safe, live and on time. A run is void if its simulator lags by over 5 ms. There is no fault, so nothing drains.

| Run | Verdict | Simulator lag, ms | Loop, ms | Ack, ms | Window age, ms | Unacked | Largest server, MB |
|---|---|---|---|---|---|---|---|
| old 1 | pass | 4.50 | 70.9 | 524 | 711 | 0 | 247 |
| new 1 | **void** | 7.12 | 96.7 | 528 | 721 | 0 | 333 |
| old 2 | **void** | 5.30 | 67.6 | 522 | 693 | 0 | 275 |
| new 2 | **void** | 5.50 | 64.4 | 520 | 669 | 0 | 332 |
| old 3 | pass | 3.15 | 68.7 | 518 | 698 | 0 | 279 |
| new 3 | **void** | 5.78 | 64.6 | 514 | 700 | 0 | 323 |

| Run | Readings a server CPU-second | Gateway, ns | Aggregator | Controller | Relay | Coordinator | Simulator |
|---|---|---|---|---|---|---|---|
| old 1 | 1,579,338 | 307.4 | 43.5 | 105.9 | 140.3 | 36.1 | 1,086 |
| new 1, void | 1,916,306 | 298.0 | 36.4 | 55.0 | 117.8 | 14.6 | 1,225 |
| old 2, void | 1,569,335 | 309.2 | 43.2 | 107.1 | 141.2 | 36.5 | 1,100 |
| new 2, void | 2,045,560 | 279.8 | 33.5 | 51.0 | 110.8 | 13.7 | 1,145 |
| old 3 | 1,691,687 | 287.4 | 40.2 | 97.6 | 132.1 | 33.9 | 1,003 |
| new 3, void | 2,123,693 | 270.5 | 31.7 | 49.5 | 106.0 | 13.1 | 1,111 |

New 2 and 3 were void on a quiet host, so withheld time doesn't explain them. Their simulator took 11 to 14% more CPU time a reading
than that of old 3.

## Five scenarios: 4ad12837

Old is 1d9787c. New is 4ad12837, which adds "Keep readings together in a concentrator's bundles" and smaller changes.
The build, the method and the kind of machine are as above, but the machine was a fresh one, so compare only within a section.
Each run played `steady`, `pause`, `storm`, `heatwave` (new only), and `fleet` with 2 million devices, in that order.

- All 27 drills were safe, live and on time, and left no reading unacked. Six are void, and so are no pass.
- **The storm recovers sooner.** At the median, the drain fell from 6.6 to 0.95 s, ack p99 from 11.3 to 4.8 s, and window age p99 from 28.8 to 5.5 s.
- Median readings a server CPU-second rose by 18% in `steady`, 25% in `pause` and 21% in `storm`. Each gain is larger than the old range.
- **All three fleet runs of the new commit are void again**, against one of the old. Their 22% more readings a server CPU-second
  is a figure from void runs. Their loop was slower, at 71 to 87 ms against 66 to 68. At the median their simulator took 9% more
  CPU time a reading, and their largest server 350 MB against 255. The causes were not looked for.
- **Two heatwaves of three are void.** The other passed.

The host withheld 20.7 s of CPU time from new 3, and 4.4 to 7.4 s from each other run.
Lag, loop, ack and window age are p99. The worst edge's raw p99 equals the scored one in every drill. Every void is for a simulator lag over 5 ms.

| Scenario | Run | Verdict | Simulator lag, ms | Loop, ms | Ack, ms | Window age, ms | Drain, s | Unacked | Largest server, MB |
|---|---|---|---|---|---|---|---|---|---|
| steady | old 1 | pass | 1.23 | 59.2 | 518 | 610 | | 0 | 80 |
| steady | new 1 | pass | 1.52 | 58.6 | 522 | 588 | | 0 | 86 |
| steady | old 2 | pass | 1.20 | 58.4 | 520 | 604 | | 0 | 85 |
| steady | new 2 | pass | 1.50 | 59.6 | 520 | 549 | | 0 | 88 |
| steady | old 3 | pass | 1.20 | 58.7 | 522 | 555 | | 0 | 80 |
| steady | new 3 | pass | 1.50 | 59.5 | 516 | 553 | | 0 | 86 |
| pause | old 1 | pass | 1.10 | 58.6 | 522 | 584 | 0 | 0 | 79 |
| pause | new 1 | pass | 1.15 | 58.1 | 518 | 592 | 0 | 0 | 76 |
| pause | old 2 | pass | 1.10 | 57.7 | 518 | 609 | 0 | 0 | 80 |
| pause | new 2 | pass | 1.12 | 57.8 | 520 | 576 | 0 | 0 | 76 |
| pause | old 3 | pass | 1.10 | 58.5 | 520 | 581 | 0 | 0 | 77 |
| pause | new 3 | pass | 1.12 | 58.2 | 520 | 569 | 0 | 0 | 78 |
| storm | old 1 | pass | 2.02 | 62.8 | 11,665 | 28,751 | 6.92 | 0 | 418 |
| storm | new 1 | pass | 2.23 | 66.8 | 4,751 | 5,517 | 1.24 | 0 | 396 |
| storm | old 2 | pass | 2.02 | 61.3 | 11,207 | 28,684 | 6.63 | 0 | 376 |
| storm | new 2 | pass | 2.12 | 63.2 | 7,045 | 8,233 | 0.95 | 0 | 410 |
| storm | old 3 | pass | 1.88 | 63.3 | 11,338 | 28,810 | 6.58 | 0 | 394 |
| storm | new 3 | pass | 2.10 | 61.9 | 3,981 | 4,852 | 0 | 0 | 372 |
| heatwave | new 1 | **void** | 5.30 | 82.0 | 1,933 | 2,159 | 3.50 | 0 | 497 |
| heatwave | new 2 | pass | 3.70 | 65.9 | 1,827 | 1,982 | 1.94 | 0 | 485 |
| heatwave | new 3 | **void** | 6.42 | 97.9 | 1,876 | 1,927 | 4.25 | 0 | 491 |
| fleet | old 1 | **void** | 5.50 | 67.9 | 518 | 736 | | 0 | 282 |
| fleet | new 1 | **void** | 8.18 | 87.2 | 518 | 724 | | 0 | 350 |
| fleet | old 2 | pass | 4.25 | 66.5 | 524 | 697 | | 0 | 250 |
| fleet | new 2 | **void** | 6.88 | 75.5 | 516 | 723 | | 0 | 338 |
| fleet | old 3 | pass | 4.22 | 65.8 | 514 | 730 | | 0 | 255 |
| fleet | new 3 | **void** | 5.47 | 71.1 | 522 | 733 | | 0 | 351 |

In `pause`, the takeover took 224, 219 and 218 ms in the old runs, and 209, 228 and 219 ms in the new.
In `heatwave`, `over_limit_s` was 0.6, 1.4 and 0.6. The new storms had a `goodput_share` of 0.99 to 1.00, and a `live_again_s` of 0.
