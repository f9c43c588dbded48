# late-devices-pass-limit

**Open in part. Found by** the seeded model of [unlike devices](../up-and-down.md).

**Showed:** with a steady demand, a command took a feeder up to 47% past a limit, for about a second. Newcomers get the room that a load shows to be free, and three things made that look too large.

| Cause | Fix |
|---|---|
| Devices that wait, or have slow meters, had yet to show an earlier push | The greatest move that they were told in the last 2.5 s takes room too |
| The newcomers had slow meters, so each round gave them the same room again | For a hold, their push counts as taken, as far as the feeder has late headroom |
| An oversized park's power is in no load's sum | It takes room too |

**Left:** about one region in 1,000 passes a limit by up to 16%, for about a second. Six were traced:

- Chargers or waiting devices still move towards an earlier push when newcomers are counted.
- Devices that claim no headroom any more take seconds to let go, and their room is given to others at once.
- Devices that wait have lost their commands and say so, while their power is still on its way back. That power passes for their demand.

| Tried | Outcome |
|---|---|
| Longer rounds while the newcomers may be late | Waiting newcomers had only 90% of their room after 10 s |
| Counting every newcomer's push as taken for a round | The traced seed still failed, and every dip was longer |

**Tests:** `nor_does_one_that_counts_newcomers_beside_late_devices_or_an_oversized_park` has four seeds that were seen to fail without the fixes. `known_late_devices_pass_limit` has five that are left.
