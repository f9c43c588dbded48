# The IEC 104 station

**Problem.** A control room could reach the cluster only through a bridge of its own. The one that was tried had 23 lines, and had to drop 56% of the
streamed windows, since they revise older ones. It had no quality flags and no commands.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| Where it runs | Inside the aggregator; a process on the API | A process. A control room's network then never touches a node, and the client's failover comes for free |
| The link layer | The `iec104` crate's server; our own | Our own, in 200 lines, with the crate's ASDU codec. Its server resets sequence numbers at a second STARTDT, closes a silent standby before its test is due, sends data on two links at once, and never asks for a client certificate. Each is a test here |
| Where values come from | The live stream; polling `/v1/regions` | Polling, ten times a second. The stream has neither `armed` nor `unreachable`, and its revisions are of no use to SCADA. Polling adds 50 ms on average: 530 ms from a window's end at the median, 703 ms at p99 |
| A slow link | Queue events; send the newest | The newest. A queue would deliver an old value with the good quality that it had when it was queued. For the same reason an interrogation's values are looked up as they leave. The price is that a flag that flips twice during a switchover is not seen |
| A dead cluster | Mark values when a call fails; let them age | They age. A paused aggregator fails no call for a second, and one whose window stands still fails none at all. So a value is as old as the first request that returned its window |
| Partial windows | IV; NT | NT. The number is true of the devices that reported, and IV makes most displays hide it |
| Redundancy groups | One for each client address; one | One. Two redundant links come from two addresses, so addresses can't tell a standby from a second control room. A second station costs a few megabytes |
| A setpoint beyond the reserve | Refuse; clamp | Clamp to 98%, with a flag. Refusing left the older setpoint pushing, possibly the other way. This belongs in the cluster, beside a stream of setpoints that stays out of the audit log, and has since [moved there](products.md#the-stream) |
| When a resume was decided | At its execution; at its selection | At its selection. TCP can hold an execution for up to t1, and a stop from the console in that time must stand |

`--direct-setpoints` saves one round trip for each setpoint, and serves controllers that can't select. It is off because a single stray frame would move a region.
`--without-tls` is off because the protocol has no login.

## What went wrong

- **The standard's answer to an interrogation was thrown away by the client.** It has no times, so its type is 13 where the point's is 36. `c104` reports
  `MISMATCHED_TYPE_ID` and drops it. The tests had passed, on the spontaneous values alone. Timed answers would break strict clients instead. So the timed values now follow each interrogation.
- **The codec can panic.** A read command has objects of no bytes, and in a sequence the codec cuts them into chunks of that size. With `panic = "abort"` one frame would end the station.
  Only requests with exactly one object reach the codec, and a property test sends every type at every length.
- A setpoint of 0.1 MW is 100,000.0015 W as a float. It goes through its shortest decimal form.

## Not built

Minutes of endurance, since the API has none yet. Double commands, scaled integers and interrogation groups, until someone needs them. Revocation lists for client certificates.

## Windows, timers and the time zone are settings

Partners agree on k, w and t1 to t3, and they were constants. A control room with w over 12 got 12 frames for each of its t2, and one
on local time had every timed command refused. They are now options, with the standard's defaults. In the hour that comes twice, the
tag's bit for summer time decides, and a time that the zone skips is invalid. `c104` tests k, t1, t3 and a fixed zone. A unit test
has both changes of Oslo's clocks.
