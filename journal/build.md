# A quicker build

**Problem.** The README's first command built the release profile: 27 CPU-minutes, and over 5 minutes on 32 cores. `cargo test` then built everything again at
`opt-level = 2`. With one codegen unit a crate compiles on one core, so a change in one role also took minutes.

## Where the time went

Nearly all of it is LLVM, and most of that is in crates that do little work at run time. CPU-seconds, three builds side by side on 32 cores:

| `opt-level` of everything | All | coordinator | aggregator | runtime | gateway | parquet |
|---|---|---|---|---|---|---|
| 2 | 1,350 | 188 | 127 | 71 | 48 | 37 |
| 1 | 1,090 | 155 | 95 | 56 | 39 | 34 |
| 0 | 400 | 26 | 21 | 12 | 8 | 9 |

The coordinator instantiates openraft and serde, and the aggregator axum and utoipa.

## Options

| Option | Gain | Verdict |
|---|---|---|
| More codegen units, and no LTO | Wall time only. The first row above has both | Not enough |
| `opt-level = 1` everywhere | A fifth. We had guessed half | Not enough |
| `opt-level = 0` everywhere | Over two thirds | Not tried on a cluster: the cipher and the encoder work for each reading |
| Put Parquet, S3 and the rig behind features | About 250 s at level 2 | `up` needs the rig, and a binary that lacks subcommands is a trap |
| **Optimise only the crates that work for each reading, vote or byte, without debug information** | Half | Chosen. `cargo run` and `cargo test` share most of it, and `cargo install` is as optimised as before |

## Result

Alternately on an idle machine of 32 cores, three times each, from an empty `target/`:

| | CPU-seconds | Wall time |
|---|---|---|
| 1d9787c, `cargo build --release` | 1,570, 1,612, 1,851 | 302 to 344 s |
| facb8eb6, `cargo build` | 758, 795, 1,042 | 58 to 74 s |

Sixteen codegen units in place of 256 came after this. In a noisy trial they saved a seventh of two optimised crates' time.
The host withheld 448 CPU-seconds during the worst run. A rebuild after a small change takes 7 to 9 s for the coordinator, 5 s for the aggregator, and 2 to 4 s for the other roles.

## What it costs, and what went wrong

- **The tests became slow.** A simulation seed took 1.8 CPU-seconds in place of 0.7, and the aggregator's tests 13 to 19 CPU-minutes. So the test profile optimises the coordinator and the aggregator too.
- **`opt-level = 1` for those two gained nothing.** At levels 0 and 1 a crate borrows the instances of generics that its dependencies have made, and those were unoptimised: the profile showed `Iterator::next` and `Try::branch` as calls. Level 2 makes its own.
- The real cure for both is to part Raft from the coordinator's state machine, and HTTP from the aggregator's, as crates. The machines could then be optimised always, and the plumbing never. That is not done.
- A release build is no quicker than it was. Benchmarks still wait for it.
