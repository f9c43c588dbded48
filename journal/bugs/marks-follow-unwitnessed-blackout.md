# marks-follow-unwitnessed-blackout

**Open. Found by** `drills/field/unwitnessed-blackout.toml`.

**Shown.** Every server returns from a power cut with its wall clock an hour ahead, 5 s before any device. 218 answers were `stale` over 3 s after the last fault of a server. 0.5.0 has 470, so it is no regression.

**Cause.** The wall clocks play no part. All those answers came within 0.7 s of the devices' return, when cluster time steps forward by the length of the blackout. Each node steps at a moment of its own, and the simulation names the marks:

| Mark | Why it is true |
|---|---|
| `cut_off`, for up to 0.15 s | The coordinators' and gateways' last words are 12 s old by the new time, so a feeder may have moved |
| `roster`, for up to 0.55 s | No node has yet confirmed the roster of the windows that the step has passed |

In the drill the marks began before the aggregators had stepped. By the code, a gateway that steps first publishes windows for which they have no room, and they ask for a refill.

**Not taken.**

- Moving the dates of all words forward with the step. A word that was held up from a node with the true time would then vouch for time that it hasn't seen.
- Keeping the old view until the words are in, as after a pause. The same windows would come up to a second later, and the view would have no mark while backlogs are acked.

**Undone.** Both judges were changed to count the step as a cause of marks. A second reader [objected](../changed-tests/step-of-time.md), so the drill fails as before.

**Test.** `after_the_time_has_caught_up_with_a_blackout` allows marks for 1.5 s after the devices return, and none in the wait before it. `known_marks_follow_unwitnessed_blackout` allows none.
