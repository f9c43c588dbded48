# split-reverts-devices

**Open.** Found by a tester of control, in 0.5.0.

**No control.** The reversions of the known issue `site-loss-late`. One site of three is cut off from the others for 25 s, with 36,000 or 60,000 devices.
Expected no reversion. Got 2 to 24 devices at their default, in 4 of 7 drills. Most fell 18 s after the relays had got their feeders back. The script also delays those relays' maps by 300 ms, and that showed it in 3 of 3.

Promise: judging.md, no device falls to its default "while a controller could have served it".

Likely cause, not traced: a bundled device that doesn't vote greets one relay every 20 s, by turns (`device/src/greeter.rs`, `attempt`). The cut-off relay's ticket is never counted, and a hello at the moment of the move gets no good one either. The ticket from 40 s before then ends, less the hold of 2 s. The device doesn't ask again until it has fallen.

**Test:** `audit/cases/control/split_reverts_devices.py`.
