# missed-token-rotations-lock-node

**Open.** The fix of [repeated-token-rotation-blocks-stop](repeated-token-rotation-blocks-stop.md) leaves it. A tester of that fix saw it once: after three rotations with only the coordinators restarted, `status --wait` failed.

`rotate tokens` asks only the coordinators that it reaches whether they still need the key that it would forget. An aggregator, or a coordinator that was down, can be left with no key that signs any more.
The stop with `--dir` still works. Copy the node's files to it, and restart it.

**Test:** the case of this name.
