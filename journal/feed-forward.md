# Steering by the census and the baselines

It replaces the loops of [steering.md](steering.md). [census.md](census.md) is its other half.

## The problem

Steering had 2,775 lines, 102 constants and nine known issues, and each fix added a guess. Seven cases on real processes showed what the guesses cost:

| Case | True power |
|---|---|
| Readings 450 ms late | A feeder at 200% of its limit, for good |
| Gateways return 5 s after a blackout | 300% for 5 s |
| 40 of 60 batteries are switched on | 270% for 0.9 s |
| Inverters sleep | A feeder at 80% is curtailed to 54% |
| Devices act a second late | A feeder that can't overload is throttled |
| Batteries ramp | A dispatch rings by 20% |
| Devices are enrolled or moved | A dispatch is cut by half, for up to 10 minutes |

They had two causes. Who obeys was guessed from rosters, votes and loads. And demand was the load plus a *modelled* response, so every error of the model passed for demand, and had to be
learned, doubted or waited out.

## Options

| Option | Outcome |
|---|---|
| Baselines alone: (demand - target) / headroom | On paper. A baseline is outdated for up to 5 s and an overload must end in 2. A device that is a fifth weaker than it says leaves its feeder overloaded |
| Baselines, clamped anew for each load into what the recent orders allow | On paper. Without memory, weak devices give u' = c - g u, which rings at a gain of 1 |
| A lead from the measured shortfall of slow classes, both ways | On paper. Its loop gain is slow over quick headroom, so heat pumps that are in fact quick make it unstable |
| Hold new tickets back until the others have let go | Not built. Rolls span feeders, so one slow feeder would delay every start in its region |
| **A demand that moves only when it is outside a floor and a ceiling** | It needs no lags, since any device gives something between the least and the most of its recent orders. With current baselines it is pure feed-forward |

Steering now has about 1,100 lines and 36 constants. `arrivals`, `voters`, `peak`, `gauge`, `makeup`, `speeds`, `trust`, `reach`, `doubts` and the model of lags are gone, and controllers no longer get windows of power.

## What the model showed

The old tests stayed, on a model that now has tickets, reports and each seat's newest reading. The first draft failed 26 of 73. The figures are failures in 1,000 random regions, each after the change above it.

| Change | Limits | Dispatch |
|---|---|---|
| First draft | 119 | 191 |
| Unheard devices act like the heard. The gain is measured on all classes, and not on the quick ones alone | 150 | 38 |
| Count the devices that have stopped, and not the share that runs, which is stale just as devices fall silent. The census' demand gets the lacking relief too | 77 | |
| The state is the whole feeder's demand, and not that of the heard. A hello says that acks are lacking, and the census sums those devices' baselines | 43 | |
| Double the excess for outdated baselines. Weigh each feeder's delivery by all that obey on it, and let the gain return to 1 at any time | 17 | 6 |
| Cap the lead's loop gain at 1, and miss a device only after 0.6 to 1.2 s | 17 | 0 |

The 17 are of two kinds, and the test now allows each its own time. A demand that rises against a push, with outdated baselines, is followed one round trip at a time: up to 3.3 s. One that rises as
readings are lost waits for the hellos: up to 4.1 s. The old loop was quicker at the second because it scaled the heard up to the enrolled, which is what curtailed sleeping inverters.

## Wrong guesses

- I believed a device only up to 1.5 times its recent orders, so that a wrong baseline could not curtail a feeder. With a dead time of 4 s, that hid real relief, made room that wasn't there, and a
  reversal reached 291%. Now the doubt only holds relief back, and never widens a push.
- I took the census' sum of baselines for the demand of unheard devices. Those that are heard greet only every 20 s, and their stale part hid a rise: 120% for 15 s. Hence the flag in the hello.
- "Sized for the counted" is not enough while devices join, since newcomers can be quicker than the others are to let go. A cap on the push that followed the free room both ways dipped twice, to 67% after 1.8 s.
  It now only rises. The peak is under 105% with dead times of 2 s, ramps and chargers, and the cost is a dip of about a second on a limited feeder.
- I let the loads say that a stop was on. Devices that fell silent as it began still looked obedient, so the others were missed, and the dispatch resumed at up to 328% in 9 of 10,000 regions. The holder knows of a stop, and now says so.
- Correcting gains down to 0.55 turned a fifth of reversed meters into 167%. At 0.65 they are left alone, and the dispatch is marked.

## Cost

| What | Before | Now |
|---|---|---|
| An overload among devices of which 95% are unheard is relieved after | 2 s | 4.5 s |
| A dispatch by devices that are 40% off is within 5% after | 5 s | 7 s |
| Devices that were never heard and are offline | Count with the mean demand | Count for nothing |

A feeder far from its limit costs a few dozen multiplications for each load, and no history of its own. CPU was not measured.

## On real processes

Each of the seven cases was right in a run on four idle cores, and so were the 14 older cases of dispatches and limits. One failed at first: when two feeders exchanged running devices, their claims stayed on the old feeders until the tickets ended,
and 26 kW fell to 17.6 for 5.4 s. The model had assumed otherwise. A relay now ends the old claim when it welcomes a device to its new seat.

## A second reading

It tried to win back the [bounds that had been loosened](changed-tests/steering.md). Failures are of 1,000 regions, against the old 2 s for a demand that rises against a push.

| Attempt | Failures | Outcome |
|---|---|---|
| None | 11, up to 3.2 s | The demand was followed one round at a time, and the push went on for up to 2.2 s of the overload |
| Over the limit, start the push again from nothing, as for newcomers | 2 | Noise near a limit set it off, and the order swung by 17%. So an excess now counts only beyond 2.5% of the headroom |
| That, and three times the excess as relief | 0 | It deepens every overshoot by half |
| Over the limit, take an outdated device's power for its demand | 0 | A feeder whose demand was 50% was curtailed to 5% |
| **If a push explains the excess, raise the demand just enough to end the push** | 3, up to 2.5 s | Quick devices get no relief on a feeder whose demand is within its limit. That counts for more than the last 0.3 s |

| Other change | Gain |
|---|---|
| The lead's bound goes by the least and the most recent order, in place of one lagging mean | Returning batteries peak under 125%, from 141%. Only widening the old bound gave 134%, since a mean forgets a short rise that chargers have followed. Letting a stop reset the span at once gave 143% in one seed |
| The lead feeds back half of what is lacking, and not all | Chargers that wait 2 s are within 5% after 15 s, from 31. A loop gain of 1 behind a dead time only just decays. Chargers alone settle a second later |
| Loads sum the devices that clearly move each way, and those against the order cause no shortfall | With a tenth of the signs reversed a dispatch gives 100% and is marked. It gave 125% and showed 100%. A plain sum of magnitudes would have added idle inverters' errors, and hidden weak devices |
| The reserve leaves relief out | A feeder held at no load showed its relief as reserve, so a dispatch would be accepted that could add nothing |

The hello's delay is still not used. Batteries that lag by 2 to 20 s were played under their own class and as chargers. As batteries, an overload lasted up to 2.3 s for 1.2, with less overshoot. A dispatch
peaked alike, at up to 113%. Behind a dead time they did better as batteries: 100% for 124%. And the census' flag is set above 100 ms, so it would make inverters slow.

## Tolerances in 0.5

The random regions of the test `steering` have devices that are up to twice as quick or slow as their class, and a fifth off in what they say. Loads are up to 0.5 s late and 30% lost, and the holder changes every few seconds.

| What | Within | Outside, in 10,000 regions (`SEEDS=10000`) |
|---|---|---|
| An overload ends, or has the full order | 2 s after the loads show it. 2.4 s if the demand rises against a push, or as readings are being lost | 33, by up to 0.9 s |
| A relieved feeder then stays | Between 80 and 100% of its limit, and swings by under 5% | None |
| An outage adds to a pushed feeder's peak | A quarter of its room | None |
| A dispatch, from 20 s on | 5%. Before that it stays under 140% | 4, off by up to 6% |

With devices that say the truth, a dispatch is within 2% after 5 s. If they are 40% off, it is within 5% after 7 s.

A rise of the demand is seen within 0.3 s, or 1.8 s among devices whose readings are lost. If readings are acked and no load reaches any controller, it is seen only at the next hellos.
