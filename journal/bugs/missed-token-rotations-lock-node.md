# missed-token-rotations-lock-node

**Fixed.** The fix of [repeated-token-rotation-blocks-stop](repeated-token-rotation-blocks-stop.md) had left it. A tester of that fix saw it once: after three rotations with only the coordinators restarted, `status --wait` failed.

**Cause:** `rotate tokens` asked only the coordinators that it reached whether they still needed the key that it would forget. An aggregator, or a coordinator that was down, could be left with no key that signs any more.

**Fix:** it asks every coordinator and aggregator, and names those that are behind. If one is silent, it refuses without `--force`. Aggregators are asked through their API, which the operator's machine reaches anyway, and which 0.5 answers in the same way.

**Cost:** from the third rotation on, a stolen key can be replaced only with `--force` while a node is down. That node then needs its files before it starts.

**Tests:** the case of this name, and `silent-node-misses-token-rotations`.
