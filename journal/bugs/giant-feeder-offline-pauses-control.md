# giant-feeder-offline-pauses-control

**Open. Found by** `audit/scenarios/giant-offline.toml`, in a valid run of [the final check](../final-check-of-0.6.md).

**Shows:** when a feeder with 8,500 of a region's 9,000 devices goes offline, the other 500 get no frequency response for over 2 s. The run was safe, and no device reverted.

| Time | What happened |
|---|---|
| 9.0 s | The feeder goes offline |
| 9.2 s | The controller asks all members to vote, twice |
| 10.05 s | The frequency steps to 50.1 Hz. No device gets a command for that step, which ends at 11.55 s |
| 10.07 to 10.99 s | No new command is applied. The holder lets its lease run out, with `sighted=false` and `outdone=true`, and the standby takes over |
| 11.33 s | The successor still commands an activation of 0 |
| 11.55 s | The step back takes 135 ms. The two later steps are on time |

**Cause:** not traced. A guess is that too few of the remaining members vote until the controller has given up on the silent ones.
The drill was [late once before](../audit.md), by 386 ms for 6 devices, and void in the last full run. So nothing says which change made it worse.

It has no test in CI. `audit/run` plays the drill.
