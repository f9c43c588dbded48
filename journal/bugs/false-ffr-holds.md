# false-ffr-holds

Found by a tester of the products, in 0.5.0.

**Wrong power.** 24 of 40 meters read 49.5 Hz for one second, which fires FFR. The other 16 read 50 Hz throughout, and rightly give nothing.
Once the error is over, those 16 give 24 kW, for 34 s. 3 of 3 runs. known-issues.md lists this under Limits.

Breaks the same page: "A larger lie is ended by each device's own check of its meter, within 200 ms".

Cause: `ffr::follow` keeps the hold, and `Call::of` names the present frequency as the one answered. No device remembers that its own meter never fell.

**Test:** `audit/cases/power/false_ffr_holds.py`.

**Fix:** a spare bit of the command's `classes` marks a held response. If a device's first two samples of a hold contradict it, it goes on comparing its meter with the frequency of that time.
That is in the library, and so in the agent, and in the Python device. `a_held_response_is_not_given_once_the_meter_has_refuted_its_event` shows it.

| Not chosen | Why |
|---|---|
| End the hold in the controller if many devices overrule | With a third of the meters frozen, that would end a true hold |
| Stay overruled until the response is 0, with no new bit | In a true swing, meters are briefly ahead of the command. They would drop FCR until the next crossing of 50 Hz |
| Give a hold only once a sample has shown its event | That was the first fix, and the control room's day failed with it. Its dip can be shorter than a sample, and a device that has not looked has refuted nothing |
| Judge anew after a lapse of commands | Devices would join a false hold halfway. One run on a crowded machine had 15 s of it, most likely so |

**Left:** firmware of 0.5.0 ignores the bit, and gives the hold as before. So do the devices whose own meters erred, and some of the others if the error lasts under two of their samples. One that sits out a false hold gives no other response during it, unless its meter [falls below 49.95 Hz](refuted-hold-drops-fcr.md).
