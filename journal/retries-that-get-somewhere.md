# Retries that get somewhere

A device sent its oldest lost readings first, in batches of 16, and a gateway took whatever its budget allowed. Three kinds of reading then waited behind others that needed no retry, or had no right to one.

## Lost readings behind saved ones

After two minutes of lost acks, five readings that were really lost waited 15 s at a credit of 1. The device saved up 16 retries, of which the gateway needed only four to answer.

A summary that settles readings shows that acks were lost. The device then sends one retry as soon as its credit covers one, and the answer earns the next. The five readings now wait under 4 s.
The batches keep their turns, so a device on a lossy link loses none of its credit. It may exceed it by one reading for each such summary.

| Option | Verdict |
|---|---|
| Always send the first retry alone | Not built. Every device would pay a frame and an ack after an outage of the gateways, when time is shortest |
| Send single retries until one turns out new | Not built. A gateway that is short of time sheds single duplicates, and opens batches, so the device could stay in that state |

## A missing slot behind its stretch

See [heatwave-fails-now-and-then](bugs/heatwave-fails-now-and-then.md).

## A device that ignores its credit

With [one budget](one-budget.md), the quota for each seat had seemed to have no job left. But the budget sheds whatever comes once it is spent, and a device that sends without pause always comes first.
On a gateway without spare time, its nine neighbours got none of their feeder's ration in 30 commits.

Each seat now owes the old readings and duplicates that were taken of it, and its credit pays them off. A frame is taken whole while the seat owes less than one commit's credit and two windows, so a batch that was saved up for passes.
Debts count only while the bucket is under half full. In calm they cost nothing, and otherwise two bytes a seat.

The simulated pause at 70% load drains in 28.2 s, with and without all three changes.

**Tests:** [the restored ones](changed-tests/restored-overload.md), and `a_device_that_saves_its_credit_up_loses_nothing_at_any_interval`.
