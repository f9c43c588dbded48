# An estimator over known meters

## The problem

The estimator of [estimator.md](estimator.md), [minorities.md](minorities.md) and [panel.md](panel.md) took anonymous votes, and guessed from histograms
who was due, silent or frozen. Meters with 10 mHz steps all looked frozen, so no step was answered. b256a72 mended that case, and a
mix of five makes still missed 6 edges of 8 in a drill. It had 1,465 lines and 61 constants, three streams and five searches.

Both estimators are in 4d74eed, each with its model. The old one and its alarms are whole in b256a72, and gone in 7b82507. The gateways'
votes went in 82b27f9.

## Old against new

Milliseconds to see a step, median / worst, old → new. The old has 20 runs at b256a72, with its alarms and the small fix. The new has 40.
Frozen meters froze 0.5 s before the step for the old one, and 1 s for the new, whose rows are of 59d6c23.

| Meters | 50 | 300 | 2,500 | 330,000 |
|---|---|---|---|---|
| Healthy | 48 / 60 → 63 / 78 | 20 / 28 → 29 / 39 | 9 / 12 → 10 / 11 | 9 / 11 → 8 / 11 |
| Meters with 10 mHz steps and a bias | 98 / 109 → 63 / 78 | 50 / 58 → 29 / 39 | 16 / 21 → 10 / 11 | 11 / 14 → 8 / 11 |
| The five makes of `meters.toml` | 125 / 155 → 83 / 144 | 46 / 153 → 42 / 52 | 13 / 20 → 13 / 18 | 12 / 233 → 11 / 14 |
| 40% of meters average over 200 ms | 181 / 205 → 141 / 168 | 131 / 140 → 115 / 130 | 114 / 119 → 71 / 108 | 114 / 118 → 58 / 98 |
| One relay of two just dead | 79 / 86 → 107 / 138 | 32 / 58 → 43 / 52 | 12 / 24 → 14 / 16 | 12 / 33 → 10 / 14 |
| A step of 10 mHz | 60 / 135 → 97 / 152 | 36 / 46 → 48 / 62 | 18 / 25 → 20 / 29 | 18 / 27 → 15 / 21 |
| A step of 5 mHz | 115 / 333 → 126 / 192 | 54 / 112 → 97 / 128 | 25 / 36 → 41 / 55 | 26 / 54 → 36 / 45 |
| 30% of meters just off | 74 / 133 → 115 / 163 | 32 / 52 → 64 / 93 | 13 / 23 → 27 / 46 | 19 / 30 → 17 / 29 |
| 70% just off | 160 / 202 → none | 62 / 86 → 127 / 153 | 32 / 45 → 57 / 66 | 36 / 45 → 52 / 56 |
| 99% long off | none → none | none → none | 119 / 181 → 87 / 137 | 115 / 183 → 23 / 28 |
| 10% frozen at the old frequency | 57 / 107 → 66 / 85 | 21 / 25 → 32 / 39 | 9 / 10 → 10 / 12 | 11 / 14 → 8 / 11 |
| 45% frozen there | 59 / 77 → 97 / 125 | 22 / 27 → 41 / 52 | 9 / 10 → 13 / 18 | 17 / 22 → 10 / 13 |
| 30% there, scattering like honest meters | 150 / 174 → 128 / 170 | 82 / 98 → 73 / 113 | 22 / 31 → 27 / 49 | 21 / 29 → 21 / 39 |
| 45% there, scattering | 192 / 204 → 194 / 209 | 195 / 314 → 192 / 205 | 117 / 140 → 148 / 186 | 166 / over 400 → 163 / over 400 |

The rows "no alarms", "no sentinels" and "all gateways dead" have no counterpart: there is one stream.

| 330,000 meters, p99 of the estimate's lag in ms | 50 mHz/s | 170 mHz/s | Swing of 190 mHz in 1.4 s |
|---|---|---|---|
| Coarse meters | 78 → 0 | 48 → 16 | 41 → 19 |
| Five makes | over 999 → 31 | 55 → 32 | 42 → 24 |

The new one wins in large regions, on real meters, with drifting clocks and when few are heard. It **loses** in regions of 300 and fewer, by
10 to 15 ms, and when most meters vanish with the step. It also gave up two vetoes: a feeder with most of the meters, or one relay, can now move a region,
and so can liars who outnumber the honest meters heard from the start. Each needs a majority of the meters heard, and devices check every response.
It has about 850 lines and 29 constants, where I had aimed at 600.

## Choices

| Question | Tried | Chosen |
|---|---|---|
| Members | 2,500: 11 / 14 ms, and 16 / 26 with five makes. 5,000: 8 / 11 and 11 / 17 | 5,000. It costs 12,500 more datagrams a second for each region |
| The quick share | 40% and 45% were no faster than half | Half |
| Quick links get low ranks at the relay | Not built. It would halve the datagrams, but the census would then hear only quick links, and a device states its own round trip | The controller measures |
| Dating a vote | By its stamp, clocks off by 30 ms cost the old one 31 ms | By when it is due at the relay: 16 ms |
| Where to move | The median of the span, on paper: with 49% of liars it is theirs at every other small move | The furthest value that the rule proves. That was [changed later](#the-model-did-not-time-what-the-judge-times) |
| Coarse meters | A plain sign test, on paper: it sticks to multiples of 10 mHz, which at 50 mHz/s is 100 ms of lag | Votes within 5 mHz count in part |
| Odds in small regions | 2 log₂ n + 1 unanimous votes: 49.9% of liars moved 50 meters at 10 onsets of 500. With + 3, at 2, for 7 ms more | + 3 |

## What broke on the way

| Seen | Cause | Change |
|---|---|---|
| Liars with 45% that timed their votes moved a region in 19 runs of 40 | A span of 2 ms held hundreds of theirs | Votes beyond a span's usual number add no lead: 0 |
| 49.9% of liars, while the other feeders stall every 190 ms: 40 of 40 | A stall that recurs at one phase is learnt as a delay, and leaves a hole in the schedule with only liars | Missing density counts against, and thin stretches need 100 votes. 0 up to 25,000 meters, but **still 9 of 40 with 200 feeders**. The old one: 1 of 20 |
| A strict density check cost the worst step 2 ms | Members' phases are Poisson | Slack of one deviation, since thin stretches are found apart |
| Two minorities lying by turns: up to 39 of 40 | For one window, most *latest* votes were lies | The census takes each member's last two |
| Five makes: 15 / 27 ms | Honest meters that repeat lost their say, which left the slow ones a larger share | Each poll is taken both ways: 10 / 14 |
| A drill's step was never answered | Meters that had mended still counted as frozen, so with the next 49% it seemed the meters' way | Only those that repeat now count |
| With a relay dead for good, steps took twice the votes | The other's members looked like a crowd | Density counts all that were due |
| A noisy make with 45% that fails among quiet ones: 6 runs of 6, found in review | Any meter that repeated four times looked frozen, so the honest ones lost their say | A meter is held against its own past. The price: one that was frozen before the controller started is no suspect, and frozen coarse meters take seconds to show (30% of them: 20 ms, was 11) |
| Regions of 50 lost their estimate in swings | Honest meters ahead of a lagging estimate became dissenters | A meter that is moving is never named |

Waiting 2.5 ms for a late vote, and not 1, saved 5 ms with 30% of frames held. It let the stalled feeders' case through in 23 runs of 40 at 25,000 meters.

Skipping a missing vote once its feeder had been heard again was built and dropped. With 25 members to a feeder it needed 84 to 109 ms for an outage of 70%,
and it favoured links without jitter. Polling again 42 ms back takes 52.

My main wrong guess was that the rule would be the work. It is 100 lines, and hardly changed. The rest is knowing whose vote is due, and
setting frozen meters aside: without that, 49% of them leave a vote of 51 to 49, which a panel can't settle.

## The pace of changes

The p99 of lag at the devices, in ms, from the model's estimates for 40,000 meters and the `home` links. Commands a second are in brackets, for five makes.

| Gap, least change | Coarse: 50 mHz/s | 170 mHz/s | Swing | Five makes: 50 mHz/s | 170 mHz/s | Swing |
|---|---|---|---|---|---|---|
| **20 ms, 2 mHz** | 41 | 62 | 64 | 67 (21) | 71 (46) | 66 (45) |
| 20 ms, 3 mHz | 58 | 61 | 64 | 84 (15) | 72 (41) | 66 (43) |
| 25 ms, 2 mHz | 41 | 67 | 69 | 67 (21) | 75 (39) | 70 (37) |
| 30 ms, 2 mHz | 41 | 71 | 73 | 68 (19) | 80 (33) | 74 (31) |
| 40 ms, 2 mHz | 44 | 80 | 81 | 73 (18) | 89 (25) | 83 (24) |

The aim was 75, with room for the servers' own time. A swing now costs about twice the deliveries.

## The model did not time what the judge times

The step of 60 mHz in `coarse` went from 56 to 67 ms, and we listed three commits as suspects. The model had shown nothing, because it stopped its clock when the *estimate* made half of a step. With the
law and the real pace of commands in it, the step took 8 ms at the median and 28 at worst. The furthest proven value is the lowest of 25 votes less the blur, about 39 mHz, and half
of the activation needs 40. Whenever the first command fell just short, the second was the smaller change and waited 20 ms. `waves` was late in the same way. We never bisected the three commits.

The same choice had a worse side, which no test had, since liars always stood on the far side of the deadband. With a true 50.010 Hz and 49% of liars at 50.300, the median of all votes lies in the honest meters' tail, beyond 50.020.
On coarse meters that was a false activation in **48 runs of 48**, with 300 to 25,000 meters.

| Where to move | Result |
|---|---|
| The furthest proven value | Short of small steps, and drawn into the tail by liars |
| On to the span's median, by a bounded amount | Quick, but the tail is still reached. Liars then also made honest meters look left behind: 6 runs of 80 |
| **The median of the votes within 20 mHz of the proven value** | 0 of 48 in the tail. The step of 60 mHz takes 8 / 11 ms in 300 runs |
| How far beyond the proof: 0, 1 or 2 mHz, plus a quarter or a third | A step of 5 mHz among 2,500 takes 65, 42 or 23 ms. With 2, liars at 50.030 moved 300 coarse meters in 8 runs of 48, against 1 |
| **2 mHz and a quarter, but nothing inside the deadband** | 0 of 48, and still 23 ms |

A drill with meters that we had not tuned to still took 70 ms: its first command was 111 thousandths of 222.2. No estimate avoids that for every size of step, so the pace changed too. A second stage of over half the first
goes at once for 7 ms. With 10 ms a swing had 111 commands in 2 s, above the test's 105. The quarter became a half. Together they took a step of 40 mHz on five makes from 25 to 15 ms at the median, and the
worst on noisy meters from 28 to 12.

## Frozen meters, again

| Seen | Cause | Change |
|---|---|---|
| `half-heard`: 122 / 163 ms in the model at 300 meters | Meters frozen before the controller started have no past. They dissented in each event, and were forgiven when it ended | One that misses over 100 mHz stays frozen until its value changes: 39 / 52. No honest meter has a coarser step |
| `ramps-and-liars`: a lag of 258 ms | A third at 50.000 held the median back, and became dissenters only 20 mHz later | One that the estimate has left behind by 10 mHz looks frozen: 47. With 5 it was 44 |
| A quiet make that had flickered between two steps was all taken for frozen, 6 s after the grid came to rest, and 45% of liars moved the region | `0, 0, 10` counted as noise. The test passed only because it lied after 2 s | Noise takes three different values, twice. Once was too little after a swing |
| 45% of coarse meters frozen for 1 s: 121 / 213 ms | Only changes that looked like noise counted against a repeat | Once a meter is known to be noisy, all do: 14 / 18. The chance is now 1 in 16. At 1 in 32 it took 17 / 35 |

Making the 10 mHz rule last as the 100 mHz one does would have saved a constant. But honest meters with coarse steps would then have no say in calm, which is when liars matter.

## A stall of all meters

`two-feeders` once had six false activations while the simulator stood still. In the model, 49% of liars on ideal links moved the region in 16 runs of 16 after a stall of 120 ms. Their votes come first, and the
honest feeder had been silent for long enough not to be waited for. Waiting for all for 42 ms after a silence left 3 of 24. Those were spans of 1.2 ms, in which a missing vote is not late yet, so
spans now have 2 ms. That left 1 of 160, and counting a missing vote at once after a silence none of 640.

## Liars that send early

They are 40% of the meters and 55% of the quick half. No rule that is quicker than hearing half of all meters excludes that, and a higher bar only moves the share that it takes.

| Bar | Runs of 200 with a false activation | Healthy step, ms | Five makes | 30% stay behind |
|---|---|---|---|---|
| **5 √n** | 8 to 11 | 8 | 10 | 19 |
| Plus n / 8 | 0 | 9 | 12 | not run |
| Plus (n − 25) / 8 | 1 | 8 | 11 | 29 |

We kept the bar. Every edge would pay for it, the same attack would work with a few more liars, and each device's check ends it within a sample.

## CPU

Nanoseconds for a vote, with its share of polls, in 12 regions of 5,000 members fed as a controller feeds them. The machine was loaded and its caches were cold, so runs varied by a third.

| | Calm | Swing |
|---|---|---|
| Polls on every digest, and 30 censuses a second | 310 | 350 |
| Polls only while a running sum of the votes leads by 8 | 235 | 350 |
| By 15, and a census in calm only counts who is heard | 160 | 390 |
| **And rows fetched a batch at a time** | 100 | 300 |

We had blamed the census. Half of the cost was two cache misses for each vote, in the table of seats and in the row. One small table for each phase gained nothing. Noise reaches a lead of 8 every thousand votes, so that
threshold let nothing rest. No step is later with 15. The members stay at 5,000, since the loop's time counts before the CPU.

The estimator now has about 970 lines and 32 constants. Deleting the check for thin stretches was tried, and let the stalled feeders through in 15 runs of 40, against 5.

## A doubt that a 2 mHz move cleared

Four of about 40,000 fresh seeds had a false activation, all with 17 to 26% loss in a region of 60 meters. Too few were heard to move the estimate back to 50 Hz, so it was doubted and no command went out. Then a bare
majority proved a move as far as its one oldest vote, and any move cleared the doubt. Keeping the doubt unless the move covered half the way left one of the four. Now only a move into the deadband, or away from it, clears it.

## Slow meters are late, and I don't see a safe way out

Of 200 random scenarios, 13 were late with 30 to 40% of meters that average or hold. Three that I replayed on a larger machine took 105 to 118 ms. With 60 votes in 100 for a step, the rule needs about 600, and the poll of all members has them only once its slowest
links have sent theirs. Letting slow meters abstain would make a minority of liars the majority. A poll that is ordered by sample time, not by due time, might save 20 ms, but favours quick links. I have not tried it.

## Speed and odds in 0.5

Milliseconds from a step until a command makes half of the change, as median / worst of 40, in a model with the `home` links
(`cargo run --release -p nordlicht-controller --example estimator step`). The first vote takes 4. The way down adds about 40, so above 60 the
edge misses the 100 ms.

| Meters in the region | 20 | 50 | 100 | 300 | 2,500 | 25,000 | 330,000 |
|---|---|---|---|---|---|---|---|
| Healthy | 91 / 107 | 63 / 78 | 46 / 55 | 31 / 39 | 18 / 20 | 18 / 19 | 17 / 19 |
| Meters with 10 mHz steps and a bias | 92 / 107 | 63 / 78 | 46 / 55 | 31 / 39 | 18 / 20 | 17 / 19 | 17 / 19 |
| The five makes of `meters.toml` | 106 / 169 | 83 / 144 | 61 / 102 | 42 / 52 | 22 / 28 | 21 / 24 | 20 / 24 |
| 40% of meters average over 200 ms | 147 / 190 | 134 / 157 | 123 / 144 | 109 / 125 | 72 / 112 | 61 / 97 | 63 / 91 |
| One relay 3 ms away | 92 / 107 | 65 / 78 | 47 / 62 | 33 / 41 | 20 / 23 | 19 / 22 | 19 / 21 |
| One relay of two just dead | 160 / 187 | 107 / 138 | 74 / 91 | 44 / 52 | 21 / 24 | 19 / 23 | 19 / 23 |
| Clocks that gain 40 ms between greetings | 95 / 117 | 68 / 90 | 52 / 76 | 37 / 50 | 19 / 22 | 23 / 25 | 22 / 29 |
| A step of 60 mHz, on meters with 10 mHz steps | 92 / 107 | 63 / 88 | 46 / 55 | 31 / 39 | 18 / 20 | 17 / 19 | 17 / 19 |
| A step of 40 mHz, on five makes | 138 / 216 | 107 / 187 | 86 / 157 | 60 / 110 | 43 / 54 | 24 / 45 | 24 / 47 |
| A step of 30 mHz | 107 / 156 | 91 / 165 | 72 / 120 | 42 / 63 | 24 / 41 | 20 / 39 | 20 / 40 |
| A step of 10 mHz, outside the deadband | 110 / 175 | 83 / 122 | 64 / 103 | 42 / 57 | 22 / 28 | 25 / 38 | 24 / 41 |
| The same of 5 mHz | 144 / 301 | 129 / 202 | 122 / 205 | 56 / 107 | 26 / 32 | 33 / 48 | 34 / 57 |
| 30% of meters just off | 141 / 191 | 116 / 163 | 93 / 139 | 66 / 95 | 36 / 53 | 34 / 46 | 32 / 45 |
| 70% just off | none | none | 227 / 367 | 127 / 195 | 58 / 65 | 55 / 59 | 55 / 62 |
| 99% long off | none | none | none | none | 87 / 141 | 32 / 41 | 24 / 33 |
| 10% frozen at the old frequency for 1 s | 101 / 117 | 67 / 86 | 52 / 65 | 32 / 44 | 18 / 21 | 19 / 21 | 19 / 22 |
| 45% frozen there | 155 / 200 | 98 / 130 | 70 / 88 | 41 / 61 | 20 / 24 | 18 / 21 | 19 / 24 |
| The same, with 10 mHz steps | 188 / 217 | 128 / 189 | 91 / 138 | 54 / 81 | 26 / 36 | 24 / 43 | 24 / 46 |
| The same, of five makes | 245 / over 400 | 176 / 240 | 157 / over 400 | 105 / 156 | 45 / 78 | 55 / 124 | 58 / 137 |
| 39% frozen before the controller started | 170 / 210 | 174 / 197 | 162 / 187 | 121 / 163 | 67 / 84 | 54 / 69 | 56 / 93 |
| The same, after an earlier event | 134 / 173 | 88 / 116 | 66 / 84 | 39 / 52 | 20 / 24 | 18 / 21 | 18 / 22 |
| 30% there, scattering like honest meters | 159 / 189 | 135 / 177 | 115 / 143 | 72 / 123 | 36 / 52 | 34 / 49 | 33 / 48 |
| 45% there, scattering | 202 / over 400 | 195 / 214 | 197 / 205 | 187 / 200 | 124 / 158 | 144 / over 400 | 162 / over 400 |

With a true 50.010 Hz, and honest meters that have steps and a bias of 10 mHz, liars started an activation in so many of the model's 100 runs:

| Liars say | Meters | 25% | 30% | 35% | 40% | 45% | 49% |
|---|---|---|---|---|---|---|---|
| 50.030 Hz | 50 | 0 | 1 | 4 | 63 | 95 | 100 |
| | 100 | 0 | 0 | 0 | 35 | 99 | 100 |
| | 300 | 0 | 0 | 0 | 3 | 100 | 100 |
| | 2,500, in 20 runs | 0 | 0 | 0 | 0 | all | all |
| 50.300 Hz | 50 | 0 | 0 | 0 | 0 | 0 | 2 |
| | 100 | 0 | 0 | 0 | 0 | 0 | 1 |
| | 300, or 2,500 in 20 runs | 0 | 0 | 0 | 0 | 0 | 0 |

No rule can refuse the first kind. With 45% of liars above them, the median vote is among the highest tenth of the honest ones, and honest meters with wider errors at a higher
frequency would vote the same. The harm is as small as the honest meters' error: at most a fifth of the activation in regions of 50 to 300. Whatever the estimate says, a device
[drops a response](../docs/protocol.md#your-own-check) that its own meter contradicts.

If whole feeders stall at the same point of every window, and the other 49.9% lie, a region of 200 feeders is moved in 3 runs of 200. Liars with 49.9% move a region of 50 meters at about 1 onset in 250.
