# CI in under 25 minutes

**Problem.** `.ci/run` took 36 minutes on 32 cores. After a build of 4 minutes, half of the cores played `cases` in 1,598 s. The other half played `tests` in 1,439 s and then `console` in 475 s,
beside `clients` (247 s), `agent` (136 s), `audit` (58 s) and `lints` (224 s).

Cargo plays its 106 test binaries in turn. Those that only compute end on one or two long tests. Those of real clusters mostly wait, and need about one core for each cluster.

| Binary | CPU-seconds | Its longest test, on crowded cores |
|---|---|---|
| The aggregator's | 321 | 172 s |
| The coordinator's `machine` | 287 | 57 s |
| The judge's | 178 | 65 s |
| The controller's two | 193 | |
| Eleven of the simulation's 23 | 735 | |

## Options

| Option | Verdict |
|---|---|
| Merge the binaries | Not tried. It renames documented commands, and tests that fill the cores would crowd those in real time |
| More clusters at once | Not tried. Crowding is what fails tests by chance |
| Shorten the long tests | Not tried: they play hours of a cluster's life on purpose |
| **First all that fills the cores, then all that runs in real time** | Chosen |

The build, the lints, the cases' build and the binaries that only compute now come first, on all cores. `.ci/play-once` saves each such binary's output and exit code, and hands those to `cargo test --locked` when that gets there.
So each test still runs once. No compiler runs beside a test in real time any more, and the console follows `audit`, beside the tests. With fewer than 24 cores the stages run in turn, as before.

## Result

In the first run, on a machine that other builds shared, the first part took 441 s: `build` 157 s and then `ahead` 213 s, beside the cases' build (376 s) and `lints` (441 s).
The second part took 761 s for `tests`, 787 s for `cases`, and 799 s for `clients`, `agent`, `audit` and `console` in turn. **The whole took 21 minutes,** in a fresh clone on a Zen 5 whose host withheld under 2%.
Much of the gain is from [the 160 cases that left CI](a-gate-that-survives-stalls.md), and some from the processor: the 36 minutes were on another machine.
That run failed one test, `a_pause_of_all_gateways_moves_nothing`, which is deterministic: the commit had [the longer bundles](longer-bundles.md) without the shorter wait of acks.
