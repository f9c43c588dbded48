# The frequency estimator and the digest interval

This estimator was replaced in 7b82507: see [known-meters.md](known-meters.md).

## The problem

The links alone take 43 ms, and the goal is 15 more. So a step must be recognised from a few milliseconds of votes.
On the `home` links only 55% of meters are heard that soon. And up to half of the meters may be bad. A true step
therefore looks, at first, much like 45% of meters going bad at once.

I built a model before the drills existed: one region's meters, links, clock errors, bundling and digests in virtual
time, in front of the real estimator (`crates/controller/tests/model`, printed by `examples/estimator.rs`). Counts
below are runs with a false activation, of 40, at 300 / 2,500 / 25,000 / 100,000 meters or more. The true frequency
is 10 mHz inside the deadband. The only outside source was the project's own design note.

## What was ruled out on paper

- **A median of the last 5 ms of arrivals.** One bundle is 31 votes of one feeder, and one digest is one gateway's.
  A stall of the others leaves a bad feeder alone in the window.
- **A median of feeders' medians**, or a cap on a feeder's weight. It stops one huge bad feeder, but lets a few small
  bad ones outvote a huge honest one, although most meters are good.
- **Histograms as digests.** With 5 mHz of noise and 40 ms of spread in age, nearly every vote has a cell of its own.
  A sample of raw votes, 3 bytes each, is smaller, and gateways and relays can share the format.

## What the model and the drills broke

| Version | Failure | Change |
|---|---|---|
| 59a233d: a majority of the votes heard, and a fixed share of those expected | 40% on links without delay: 0 / 0 / 40 / 40. Bad meters left alone by the rest: 1 / 0 / 0 / 23 | The expected share gets a statistical margin. Only sentinels may use the quick rule. Turnout falls slowly once bad meters are known |
| c120c02 | 45% at 50.025 Hz while the rest stall. They are too close to show as dissent, so the stall looked like meters going off | Only large steps get the lowered bars |
| 04be9b4 | 40% on links without delay: 0 / 0 / 1 / 0 | A bucket counts once 51% of its votes are usually in, not 48%: all 0 |
| 1067ce7 | 60 meters, a fifth stuck, half of the rest lost: too few votes to *end* an activation in 300 ms. A deterministic seed pointed to it, and the model reproduced it | Most votes doubting an estimate stops its renewal, though they can't move it |
| 613f234 | 300 meters, a third stuck at 50.4 Hz: drill p99 118 ms | Votes on the side of known bad meters count as having left the estimate. Median with 40%: 128 → 31 ms |
| fff3936 | `drills/loud-liar.toml`, one fibre feeder with 47%: a false activation in 4 runs of 4 | Margins follow the largest feeder, the quick rule needs 94% and no large feeder. The drill passes, p99 64 ms |
| 86b2642 | One fibre feeder with 45%: 0 / 0 / 0 / 1 | Where links favour the bad meters, the margin over the expected votes stands alone: 4.5 → 5.5 deviations |

My main wrong guess was that gateways, with ten times the votes, would lead and sentinels would be the spare. But
gateways hear whole feeders, so their sample is lumpy, and making it safe cost 8 ms (12 → 20). Sentinels are a fair
sample, and 17 of them are enough. A second wrong guess was that 45% would do as the design point for "a minority".
One feeder can simply be larger.

A first attempt at the doubt rule dated the estimate by the last 16 votes that backed it. It failed the test that I
wrote for it: with a third of meters bad, 16 votes back a dead estimate by chance every so often.

Letting three buckets newer than the ripe one count saved 1 to 2 ms (median 11 → 10, worst 13 → 11). Applied to the
strict rule too, it gave 1 / 34 / 40 / 40 for the near liars with stalls, so it is for the quick rule only.

**Left open in 0.1.0.** Several fibre feeders with 47% between them: 0 / 0 / 0 / 3, and with 49%: 0 / 0 / 40 / 39. Designing
for 50% throughout would close it. By my arithmetic, 45% of meters stuck at 50 Hz would then hold a step back for over
100 ms in any region. Votes that carry their feeder would allow both: [minorities.md](minorities.md) goes on from here.

## The digest interval

Median / worst milliseconds to see a step, 25,000 meters, in the model:

| Gateways, relays (ms) | 1, 1 | 10, 1 | 10, 2 | 20, 2 | 10, 4 | 10, 10 |
|---|---|---|---|---|---|---|
| Step seen | 9 / 11 | 9 / 11 | 10 / 11 | 10 / 11 | 11 / 13 | 17 / 19 |

False activations with 40% of meters bad were 0 of 40 at every size, at both (1, 1) and (10, 10). I had expected a
trade of latency against false activations. There is none, because the evidence is counted by sample time, however
it is packed. The trade is latency against wake-ups, which cost about 40 µs each on these machines. The gateways'
interval doesn't matter to a healthy step, so it is 10 ms. `priority-separation.md` has the relays' in a real storm.

## Pacing

A command is millions of deliveries. Votes within 1 mHz of the estimate agree with it, so noise alone doesn't move it.
Under a 1 Hz swing of 0.3 Hz, a region gets 21 changes a second, and `tracking` was 0.9987 at 50,000 devices. `island.toml` held
49.917 Hz, and with 450 ms of extra delay it swung between 49.21 and 50.55.

Random drills found that the end of a swing was answered 200 to 300 ms late. The lagging order was still zero when the
frequency stepped back to 50 Hz, so nothing changed, and the devices waited for a renewal. An estimate that moves
inside the deadband now causes a command too: that edge went from 302 to 40 ms.
