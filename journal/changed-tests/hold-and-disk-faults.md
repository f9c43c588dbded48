# The end of a hold, and a dead disk's calls

A model that wrote neither change read both. Both stand.

## The simulator records a hold's end

The bug is [held-order-outlasts-its-end](../bugs/held-order-outlasts-its-end.md).

**The simulator was wrong.** `Home::sample` ends `following` by the real time, and `measure` then makes the appliance fall back. The reading goes by the due time, so it can still say that a command holds. The record then kept the order until the next reading, while the appliance no longer followed it.

**The judge is as strict.** The new call has the same condition as the fall back, and the later of the two times. It asks the library, so a library that held on too long would still be recorded as pushing. The limit of 300 ms, the record of reversions and the first drill are unchanged.

| `crossings-at-ends-of-holds`, once each | Longest wrong way | Verdict |
|---|---|---|
| 0.5.0 | 363 ms | Not safe, with 15 violations |
| d9f4d3bc, a debug build | 201 ms | Safe |

Both runs were void, so neither is a pass: on two cores the simulator ran 6 and 36 ms late at p99. They only agree with the reading of the code.

**The agent is right.** `next_write` in `crates/agent/src/port.rs` releases at `hold_until` itself, and waits for no sample. `agent-ends-hold-on-time` passed at d9f4d3bc.

That case is weak evidence alone. It allows 2 s from the cut, and releases come within 1.8 s, so one that came a sample late could pass. The unit test `the_appliance_is_released_when_the_hold_ends_and_when_its_state_is_unknown` demands the exact time.

## `openat`, `renameat` and `unlinkat` in `audit/outsider/machine.c`

Nodes now reach their folders by these calls, so without them a dead disk would have become kinder. They fail from the same ailment on, and with the same error, as `open64`, `rename` and `unlink`.

A small C program made all three calls under each version:

| Folder | Before | Now |
|---|---|---|
| The data folder, dead | All succeed | All give `EIO` |
| The data folder, well or unreadable | All succeed | All succeed, and the mode is kept |
| Another folder | All succeed | All succeed |

The binary imports these three names, and `nix` calls `openat`, not `openat64`.

It is stricter in one way: a listing now begins with `openat`, so it fails on a dead disk, where `opendir` did not. As before, `stat` never fails.
