# Repair within the budget, and spare time that is real

**Tried, and not kept.** The code is in the commit "Try pacing repair by the budget, and claiming only idle cores". Its best runs met the demands, but its last form drained a pause in 62 s where the old budget took 35 s.
The causes below are therefore still there, apart from the third.

## The problem

No drill of `drills/overload` had met its demands on real processes, and [nobody had traced why](one-budget.md#the-last-runs-miss-the-targets). A drill now logs every gateway's
counters each second. The first traces, of b798bb20 with all gateways on one core, showed three causes.

| Drill | Load | Live again, drained | What the trace showed |
|---|---|---|---|
| `restarts` | 65% | 9.7 s, 15.2 s | Heirs fetched 4 million readings a second each, ahead of everything, for 12 s. They went on after those copies had gone home. With a full horizon it would last for minutes |
| `pause` | 67% | 11.8 s, 28.0 s | In calm each of three gateways took itself for 25% busy. All claimed the same spare time, and swung between 40% and 100% every 2.5 s |
| `flood`, on a quarter of the core | 64% | 11.5 s, 25.4 s | Shedding a replay cost about 23 ns, so 76% of the calm rate was acked. The intake now sheds those by their header |

Late acks feed themselves. A device that waits for a second sends joins and headroom reports, and a busy gateway can't let its acks wait, so it seals twice as many.

## How it was measured

`drills/overload/play` finds the fleet that gives a scenario's load. With `--share`, a real-time process takes part of the gateways' core, so that a small simulator can fill the rest.
Two things limit what the figures show. The cores are hardware threads, whose speed changes by a fifth with their neighbours' work, so a run's load differs from the one aimed at.
And in most runs below the simulator was late, so they are void.

## What was tried

One run each, on four or six cores of a busy machine. Each cell has the load, and the seconds until live readings were acked again and until the backlog had gone.
From the third row on, the gateway also has its cheaper intake and rarer acks, so the rows' gains can't be told apart from those.

| Design | Share of a core | `pause` | `restarts` |
|---|---|---|---|
| Before | 1 | 67%: 11.8, 28 | 65%: 9.7, 15 |
| The spare capacity smoothed, and dropped at once when behind. The last 6 s of a copy ahead of the backlog, the rest behind it | 1/4 | 70%: 37, 59 | 79%: never, never |
| Also, only idle cores count as spare | 1/2 | 71%: 38, never | 71%: 10, 26 |
| No drop when behind. All repair saves up apart | 1/3 | 62%: 1.2, 26 | 71%: 0, 1.6 |
| The same, without looking at idle cores | 1/3 | 69%: 33, 19 | 74%: 9.6, 9.0 |
| The last form: the fourth row, with a least claim on crowded cores | 1/3 | 71%: 32, 62 | |
| The old budget, with the cheaper gateway | 1/3 | 78%: 29, 35 | 70%: 5.1, 2.2 |

- **Remembering congestion was wrong.** At 97% any hiccup makes a queue. Dropping the spare capacity each time took the credit to 1/32, from where it needed seconds. It was better for a thread
  that had not rested for 120 ms to take only live readings until it had, and to keep the estimate.
- **"Urgent" repair ahead of the backlog was wrong.** A page is most of a small gateway's bucket, so a backlog of a few hundred thousand readings waited for 4 s behind it.
  Pages come newest first anyway, so one class is enough, if it saves up apart and can't starve.
- **A floor of one page for each source and second was too high.** On a sixteenth of a core it took all spare time, for 25 s after the last reading.
- **Only idle cores is too strict.** On four saturated cores, gateways that rested for half of the time took nearly no backlog. So in the last form a thread always competes for a third of its time,
  and for an eighth more than its live work. Three quarters of its time brought the swings back, as the next table shows.

## On an idle machine

Three runs on 32 hardware threads, with that limit at three quarters. The five drills ran side by side, each on a third of a core. The simulator was on time in all of them, and the loop's p99 was under 60 ms.

| Drill | Load | Live again, s | Drained, s | Passed |
|---|---|---|---|---|
| `flood` | 57%, 55%, 71% | 0, 4.5, 0.1 | 1.0, 1.7, 6.2 | The first two. 98% or more of the calm rate was acked |
| `two-floods` | 65% each | 0, 0, 0 | 2.1, 0, 0 | The second. The others met the demands, and were not live for a cause that was not kept |
| `loss` | 76%, 86% | 1.3, 6.0 | 4.6, 10.1 | The first. A third run gave no report |
| `restarts` | 73%, 61%, 70% | Never, 4.2, 11.3 | 14.8, 7.5, 16.3 | None |
| `pause` | 64%, 66%, 63% | 37, 36, 37 | 55, 51, 52 | None |

None of them left a reading unacked, nor did three runs of `heatwave`. Those were safe, live and on time, and void. So the single readings that earlier runs left for good did not show again, and their cause is unknown.

**`storm` was much worse than [before](storm-and-half-fleet.md).** Its acks' p99 was 27, 47 and 23 s. The second run, whose simulator was 55 ms late, had 56 million readings unacked at its end, and the third failed on stale answers.
Heirs were fully busy at 2.3 million readings a second even after the flood, so there was no time to budget. No older build ran beside it, so the machine, the new intake and this budget are all suspects.
With 130,000 devices on 40% of a core, the old budget and the new one had a p99 of 3.4 s at 44% load and 3.9 s at 60%.
With 400,000 on one core and the old budget, b798bb20 had 2.9 s and the cheaper gateway 3.5 s. None of those uses helper threads, as the full size does.

## What to try next

Pace repair alone, without the idle cores, and compare it on cores whose speed is steady. In the simulation, the last form drained a loss that leaves 85% in 8.2 and 8.8 s, against 6.8 and 5.4 s due.
Its cost is that acked readings stay on one disk for longer. It must go on reading the log for a gateway that hands over: without that, a drain with twins had windows withheld.
