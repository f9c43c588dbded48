# A storm on a short machine can feed itself

**How it showed.** A comparison of releases on `drills/storm.toml` gave 1.15 to 1.50 million readings a server CPU-second, against 1.87 to 1.91 in 0.3. On a host that was short of processor time, one run did not
recover: 110 of 180 million readings were unacked at its end.

**Cause.** Not known. The suspect is that every duplicate is now [compared with the saved reading](bug-twin-acked-not-saved.md), so late acks breed searches of the log.

**What failed.** Each feeder got only one search at a time, further duplicates were dropped unopened, and a block was decoded only if its bitmap had a sought slot. In three alternating runs on 32 cores:

| Run | Without: readings a CPU-second, ack p99 | With |
|---|---|---|
| 1 | 1.48 million, 11.5 s | 1.53 million, 11.8 s |
| 2 | 1.51 million, 11.6 s | 0.95 million, 45.9 s, and 41 million unacked |
| 3 | 1.06 million, 38.8 s | 1.32 million, 14.1 s |

In the three slow runs the machine waited for its host for 25 to 79 CPU-seconds, and in the others for under 6. All were safe and on time. The change showed no gain, and was dropped. A slow run has not been profiled.

**The console's tests.** With 2,400 feeders, three of 25 timed out in one run of CI on a machine with free cores, during or after tests that pause gateways. Coverage stayed partial for over a minute. An earlier build had passed the same three.
A second run, beside other tests, failed likewise: minutes after the pause the gateways took 59 to 85% of a core and about 1 GB each, one had all feeders, and a region had no coverage and no controller.
`FEEDERS=2400 node --test test/marks.test.js` shows it within three minutes. That this bug is the cause is likely, and not shown. CI still plays them unchanged at that size, as expected to fail, and demands the same tests with 240 feeders.
