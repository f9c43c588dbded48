# Changed test: a busy link

`a_busy_link_costs_no_command` failed once in about 50 runs of its binary on crowded cores, with 2,044 of 2,048 commands sent.

The link carries a command in 97 µs, and its queue holds 1,000. So one batch of each fan-out waits for the whole queue: in 54 of 60 fan-outs that took 97 to 99 ms. A send waits for 100 ms at most, and then rightly drops and counts the rest.
The link is a timer of the same machine, so a stall of 3 ms in any of five waits failed the test.

| | Before | After |
|---|---|---|
| Link, traffic and the send's patience | | The same |
| Whole fan-outs | The first five | Five |
| A batch that is not whole | Failed the test | Fails it, unless that send has waited its 100 ms. Its fan-out then doesn't count |
| The link carries all that counts as sent | Checked at the end | Checked after each fan-out |

The test no longer shows that this link's queue always drains within 100 ms.
