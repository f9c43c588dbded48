# late-votes-keep-ended-activation

**Found by** three void drills whose simulators ran 0.3 to 5 s late. Each had one command with the old activation, signed 302, 422 and 453 ms after the grid was back at 50 Hz. 300 are allowed.

**A wrong guess:** that the controller had lost its core between reading the clock and noting the command. 1,250 seeds of the estimator's model with stalled votes never passed 274 ms, which seemed to bear that out.
But two of the commands came just when a renewal was due, so the controller had known the time. The model had lacked one thing: votes that are all late, and not only held up once.
With a delay that grows to 200 ms and then a stall, the old estimate lasted up to 374 ms, in about half of the seeds with 4,000 meters.

**Cause:** a census polls the members only after news. Without news it still renewed the estimate's age from the newest vote, and dropped any doubt. By then the votes that were still fresh could all deny the activation.

| Fix, on 160 seeds with a stalled controller too | Over 300 ms |
|---|---|
| None | 10 |
| Poll while the last census had a doubt | 1 |
| **Poll in every census that renews an estimate which is off 50 Hz** | 0 |

**Test:** `late_votes_that_stall_keep_no_activation_that_has_lost_its_cause`.
