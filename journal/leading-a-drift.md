# Leading a drift

## The problem

A change of 2 mHz went out at once, at most every 20 ms, and was repeated after 40. So a ramp of 74 mHz/s brought each device over 30 commands a second, against 3 in calm.
With 4 million devices that ramp was void and late, and so was a recorded Nordic event. With 2 million the ramp's lag was 32 ms at p99, of the 100 that are promised.

The aim was far fewer commands with a lag of at most 70 ms, no slower step, and no worse island.

**The ramp now takes 12 commands a second and lags less. Fast swings, small swings and noise gain little.** A step of 10 mHz or less against a drift is answered later than before.

All figures are from a Xeon (model 207) that was shared with heavy builds. Drills had six of its cores.

## The limit

Lag is how long ago the truth, within 5 mHz, last asked for what a device holds. So a command can be right over 10 mHz of a ramp, and late for 70 ms more. From those go 38 ms for a mobile link and about 20 for the estimate.
At 74 mHz/s that is one command in about 150 ms, or 7 a second. A command for the present estimate wastes the half of the 10 mHz that lies ahead, which leaves 13 a second at the very edge of the budget.

## Three designs

The estimator's model gave estimates for 60,000 meters, 8 seeds each. A scratch program put each pace behind those, with `home` links and their losses. For the old pace it gave 29 commands a second and 21 ms, where real processes gave 32 and 30.

| Design | Rule |
|---|---|
| Wider | 4 mHz and 40 ms, for 2 and 20. It is in "Try a wider gap between changes", and was only modelled |
| Deadline | In a drift, wait until the error is 3 mHz, and then 15 ms more. No repeats. A jump of 6 mHz goes at once. Only in the scratch program |
| **Lead** | Aim 4 or 5 mHz ahead of an even drift, and aim again when the estimate is 2 mHz past that |

Commands a second, with the p99 of lag in ms. Lead is here without the second and the last change below.

| Fine meters | Before | Wider | Deadline | Lead |
|---|---|---|---|---|
| Ramp of 20 mHz/s | 19 (0) | 10 (8) | 6 (0) | 9 (0) |
| 50 | 32 (0) | 16 (47) | 14 (44) | 9 (0) |
| 74 | 29 (21) | 18 (52) | 22 (46) | 11 (17) |
| 170 | 57 (45) | 29 (61) | 43 (56) | 20 (43) |
| 400 | 76 (59) | 28 (74) | 76 (59) | 52 (51) |
| Swing of 100 mHz in 10 s | 26 (0) | 14 (43) | 11 (39) | 9 (0) |
| Of 190 mHz in 1.4 s | 59 (61) | 31 (75) | 57 (61) | 47 (57) |
| Fingrid's event of 1 June 2026, while the law's answer moves | 21 (41) | 11 (57) | 19 (45) | 14 (35) |
| The noise at its nadir, moved up by 200 mHz | 19 (11) | 8 (35) | 9 (32) | 13 (16) |
| Worst ms to command a step of 20 mHz, with a ramp of 74 | 38 | 58 | 38 | 20 |
| Of 10 mHz, against that ramp | 27 | 292 | 36 | 27 |

| Five makes of meter | Before | Wider | Deadline | Lead |
|---|---|---|---|---|
| Ramp of 20 mHz/s | 16 (12) | 8 (101) | 7 (91) | 10 (1) |
| 50 | 26 (47) | 14 (94) | 14 (91) | 15 (41) |
| 74 | 33 (56) | 18 (86) | 21 (87) | 16 (57) |
| 170 | 52 (65) | 34 (77) | 46 (70) | 31 (62) |
| The event | 20 (56) | 12 (72) | 18 (61) | 15 (51) |

**My wrong guess was that there is a budget to spend.** There is one only on fine meters. On five makes the estimate is itself about 3 mHz behind, and both designs that wait come to the edge of the promise, and slow some steps.
The lead spends nothing. It also lowers the mean error: from 3.8 to 2.2 mHz in the ramp of 74.

## What broke on the way

| Seen | Cause | Change |
|---|---|---|
| An infinite lag in a ramp of 20 mHz/s, on meters with steps of 10 mHz and a noise of 2 | Their estimate runs up to 3 mHz ahead of the truth after each step. With a lead, the law had never asked for the activation | Evenness is judged over 20 mHz, which is two such steps, and not over a fixed time |
| The same, in a test with a third of the meters frozen | Half of the others had no noise | The lead is less by as much as the estimate is ahead of a straight line |
| A step of 20 mHz against a drift took up to 34 ms, for 25 | The lead's end made the step's first stage look large, so the second waited | A change that starts, moves or ends a lead holds nothing back |
| One of 10 mHz against 170 mHz/s took 53 ms in the mean, for 27 | Such a step looks like a halt, and the lead stayed for 100 ms | The lead ends when a quarter of the stretch brings no progress: 25. It costs five makes 3 to 8 commands a second |
| An island with 230 ms of extra delay rang with 36 mHz, for 25 | In a small swing the lead comes late in each half, so it adds gain and no phase. The later repeats added delay | No lead and no late repeat in a small swing |

A model of the island with the real pace and a plain stand-in for the estimator, 30 seeds each. Swing in mHz, from 12 to 22 s after the loss:

| Extra delay, ms | 0 | 150 | 200 | 230 | 250 | 270 | 290 |
|---|---|---|---|---|---|---|---|
| Before | 2.6 | 9.6 | 13.7 | 19.0 | 29.4 | 68.5 | 101.5 |
| Any even drift is led | 2.6 | 9.2 | 21.6 | 32.3 | 43.0 | 63.9 | 94.9 |
| None within 2 s of a turn, under 60 mHz | | 9.5 | 13.1 | 18.9 | 29.2 | 82.3 | 97.7 |
| **Under 110 mHz** | 2.5 | 9.6 | 13.1 | 18.9 | 29.5 | 69.2 | 101.5 |

A memory of 1 s did not help, since that grid's period is about 1.6 s. Late repeats at first ended at a range of 15 mHz, which took five makes from 19 to 27 commands a second in a ramp. They now end at a swing of 12 mHz, and the last row's swings are within 1 mHz of what they were.
The guard has a price: a zigzag takes as many commands as before, where the lead had saved a third.

## As built

`cargo run --release -p nordlicht-controller --example pace 3` prints these, before and after. Steps of 40 and 60 mHz, and all from calm, took the same time or less.

| Commands a second (p99 of lag, ms) | Fine | Fine, 1,000 meters | Five makes | Coarse, biased | Coarse, noise 2 |
|---|---|---|---|---|---|
| Ramp of 10 mHz/s | 9 (0) → 9 (0) | 10 (0) → 7 (0) | 9 (0) → 8 (0) | 9 (0) → 9 (0) | 9 (0) → 8 (0) |
| Ramp of 20 mHz/s | 19 (0) → 14 (0) | 17 (0) → 14 (0) | 15 (32) → 13 (18) | 17 (0) → 13 (0) | 14 (14) → 12 (3) |
| Ramp of 30 mHz/s | 28 (0) → 8 (0) | 24 (0) → 9 (0) | 20 (33) → 10 (28) | 23 (0) → 9 (0) | 17 (29) → 13 (24) |
| Ramp of 50 mHz/s | 32 (2) → 10 (0) | 32 (20) → 10 (12) | 26 (48) → 16 (45) | 33 (19) → 10 (13) | 23 (36) → 19 (36) |
| Ramp of 74 mHz/s | 28 (23) → 13 (21) | 31 (39) → 13 (29) | 33 (58) → 19 (60) | 31 (36) → 13 (32) | 30 (40) → 25 (39) |
| Ramp of 170 mHz/s | 54 (47) → 20 (46) | 53 (54) → 21 (53) | 50 (66) → 29 (64) | 53 (54) → 22 (54) | 51 (46) → 48 (44) |
| Ramp of 400 mHz/s | 75 (59) → 50 (53) | 67 (66) → 47 (59) | 70 (71) → 50 (67) | 70 (64) → 48 (58) | 88 (56) → 50 (51) |
| Swing of 100 mHz in 10 s | 26 (0) → 11 (0) | 24 (17) → 11 (6) | 21 (52) → 13 (46) | 24 (14) → 11 (4) | 19 (31) → 16 (28) |
| Swing of 50 mHz in 3 s | 26 (19) → 19 (18) | 26 (34) → 19 (44) | 25 (52) → 22 (53) | 27 (30) → 19 (29) | 23 (31) → 24 (32) |
| Swing of 190 mHz in 1.4 s | 58 (62) → 50 (60) | 60 (67) → 51 (64) | 61 (68) → 52 (64) | 60 (64) → 51 (60) | 59 (60) → 50 (56) |
| Zigzag at 100 mHz/s, every 0.5 s | 33 (33) → 32 (34) | 31 (46) → 30 (46) | 38 (58) → 37 (57) | 34 (42) → 32 (43) | 39 (40) → 39 (41) |
| Noise of ±3 mHz at 5 Hz | 25 (12) → 17 (12) | 21 (16) → 12 (16) | 3 (0) → 3 (0) | 17 (0) → 9 (0) | 3 (0) → 3 (0) |

| Mean (worst) ms to a command that makes half of a step | Fine | Fine, 1,000 meters | Five makes | Coarse, biased | Coarse, noise 2 |
|---|---|---|---|---|---|
| -20 mHz, in a fall of 0 mHz/s | 22 (26) → 22 (26) | 26 (27) → 26 (27) | 43 (48) → 43 (48) | 30 (41) → 30 (41) | 23 (26) → 23 (26) |
| -20 mHz, in a fall of 74 mHz/s | 17 (18) → 17 (18) | 25 (27) → 24 (26) | 33 (39) → 26 (29) | 31 (37) → 19 (20) | 18 (19) → 18 (19) |
| -10 mHz, in a fall of 74 mHz/s | 25 (37) → 13 (16) | 37 (44) → 30 (35) | 30 (41) → 23 (26) | 40 (41) → 26 (38) | 24 (36) → 22 (36) |
| +10 mHz, in a fall of 74 mHz/s | 23 (26) → 23 (26) | 33 (36) → 33 (36) | 29 (40) → 35 (44) | 23 (26) → 33 (40) | 19 (23) → 23 (26) |
| +20 mHz, in a fall of 74 mHz/s | 23 (26) → 23 (26) | 29 (33) → 29 (33) | 23 (26) → 23 (26) | 23 (26) → 23 (26) | 23 (26) → 23 (26) |
| -20 mHz, in a fall of 170 mHz/s | 25 (37) → 17 (18) | 36 (44) → 24 (26) | 40 (42) → 24 (29) | 30 (37) → 19 (20) | 18 (20) → 17 (19) |
| -10 mHz, in a fall of 170 mHz/s | 28 (36) → 16 (28) | 38 (42) → 21 (31) | 44 (61) → 24 (37) | 33 (36) → 22 (24) | 33 (36) → 17 (20) |
| +10 mHz, in a fall of 170 mHz/s | 8 (26) → 16 (27) | 0 (0) → 21 (33) | 0 (0) → 5 (15) | 13 (40) → 13 (40) | 0 (0) → 9 (26) |
| +20 mHz, in a fall of 170 mHz/s | 23 (26) → 23 (26) | 29 (33) → 29 (33) | 23 (26) → 23 (26) | 23 (26) → 23 (26) | 23 (26) → 23 (26) |

## On real processes

One run each, one after the other, except that the last three pairs ran side by side. All passed. The build was that of "Lead a drifting frequency, and repeat its commands later", without the guard for small swings.

| Drill | Commands a second | Lag p99, ms | Worst step p99, ms |
|---|---|---|---|
| A ramp of 74 mHz/s and five steps, 333,000 devices | 32.5 → 12.1 in the ramp | 30 → 21 | 61.6 → 60.8 |
| Fingrid's event, 200,000 devices | 49 → 27 in its spike and fall, and 11.8 → 8.7 over 10 s | 46 → 41 | |
| 10,000 direct devices, ramps and a swing | | 65 → 55 | 60.6 → 59.9 |
| `ramps-and-liars` | | 70 → 68 | 62.1 → 64.6 |
| `waves` | | 58 → 60 | 80.4 → 77.8 |
| `quiet-coarse-meters` | | | 59.9 → 59.7 |

In the ramp, the relays' sending fell from 43 to 20 thousandths of a core. The servers' whole cost could not be compared so, since the machine's other work moved it by a tenth from run to run.
`island` had a nadir of 49.924 Hz for 49.921, in two runs each. Its late swing was 4.2 and 4.0 mHz, for 4.2 and 2.4.

With the guard, but before "Repeat late in a drift that has not turned", the ramp took 11.3 commands a second with a lag of 25 ms, and the event 30 with 36 ms.
The island with 230 ms of extra delay then swung by 24.4 mHz for 24.6, and its nadir was 49.876 Hz for 49.873.

## What stands in the way

- **Fast drifts have no lag to spare.** At 400 mHz/s and in a swing of 1.4 s, lag is 55 to 65 ms with commands 20 ms apart. A lead of over 5 mHz would help, but overshoots at each turn.
- **Noise can't be led,** and waiting for 3 mHz took five makes from 38 to 55 ms there, and from 4 to 75 in a slow ramp.
- **Small steps against a drift.** The old order often made half of one just by lagging, so the next command counted. A led order has to be taken back first. See the model's rows for +10 mHz. In the scratch program, 5 mHz against 170 mHz/s took 47 ms for 28.
- **Votes are now most of a ramp's cost on the servers.** Any drift wakes all members. With six regions in a slow swing, relays spent 225 thousandths of a core on votes and 20 on commands, and controllers about 160 on polls and censuses.
  Letting members rest in a drift would slow the steps that come in it.
