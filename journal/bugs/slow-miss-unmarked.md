# slow-miss-unmarked

Found by a tester of the agent, in 0.5.0.

**Wrong answer.** A region has 20 native batteries of 3 kW, and two of 4 kW with meters of 1 s. Those two give nothing of a dispatch of 67 kW.
The region gave 89.6%. In 20 of 20 looks, `status` said neither `MISSED` nor `UNCONFIRMED`. 3 of 3 runs.

It breaks docs/known-issues.md: "A dispatch that relies on such devices shows as `UNCONFIRMED`", and the 5% in docs/concepts/power.md.

Cause: `strays` in crates/aggregator/src/live/response.rs excuses `MOST_UNMARKED` on top of `TOLERANCE`. crates/operator/src/status.rs counts devices for `UNCONFIRMED`, not watts.

**Test:** `audit/cases/answers/slow_miss_unmarked.py`.

**Fix:** [One verdict](../delivery.md), which goes by the watts that a window lacks. This dispatch is `UNCONFIRMED`.
