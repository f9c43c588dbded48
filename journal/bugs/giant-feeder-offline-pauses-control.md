# giant-feeder-offline-pauses-control

**Fixed. Found by** `audit/scenarios/giant-offline.toml`, in a valid run of [the final check](../final-check-of-0.6.md).

**Showed:** when a feeder with 8,500 of a region's 9,000 devices goes offline, the other 500 get no frequency response for over 2 s. The run was safe, and no device reverted.

| Time | What happened |
|---|---|
| 9.0 s | The feeder goes offline |
| 9.2 s | The controller asks all members to vote, twice |
| 10.05 s | The frequency steps to 50.1 Hz. No device gets a command for that step, which ends at 11.55 s |
| 10.07 to 10.99 s | No new command is applied. The holder lets its lease run out, with `sighted=false` and `outdone=true`, and the standby takes over |
| 11.33 s | The successor still commands an activation of 0 |
| 11.55 s | The step back takes 135 ms. The two later steps are on time |

**Cause:** that of [tripped-feeders-end-control](tripped-feeders-end-control.md), and so is the fix. The dark feeder's last vote had agreed, so the live feeders became dissenters. Our guess, that too few members voted, was wrong.
The drill was [late once before](../audit.md), by 386 ms for 6 devices, and void in the last full run. So nothing says which change made it worse.

**Tests:** that entry's, and the drill, which `audit/run` plays. The step now takes 70 ms.
