# When is a published total complete?

## The problem

An aggregator must mark a window `stale` if a gateway may have published more than it has. In 0.2.0 it went by the stream of the feeder's
owner: no gap, and heard lately. That failed in three ways.

- A stream that is late, but steady, looks whole.
- A restarted aggregator took one gateway's word that a feeder had two copies, and another's refill as proof that it had the windows.
- An unbroken stream proves only what that gateway has published since its start. It says nothing of a former owner, or a former life.

The manual of 0.2.0 admitted one case, and told clients to keep the higher revision.

## Standing and debts

A stream alone can't show any of this, so each message now carries the gateway's *standing*: when it was sent, by which map, and which feeders it has
yet to compare (b6a8f66). It is a last field, which an aggregator of 0.2.0 ignores.

The aggregator keeps a *debt* for a feeder from each move, each restart of its owner, and its own start (f8f043d). The owner pays it, by saying in one
stream that it has published everything again and that the feeder equals its copy. An owner and a new copy can agree on too little, so all but one of the
gateways that may have held the readings must first have passed theirs on. One may be missing, since every reading is on two.

The deterministic simulation checks this every 40 ms: no aggregator may show less than it has shown, or than was published on time, without the mark.
[windows.md](windows.md#two-gaps-that-seeds-found-in-stale) has what that found.

## Marks that did not end

The check can't fail on a mark too many, and neither can a drill. Two such faults got in.

- A gateway that had never been heard counted as silent since the machine's start. Every feeder then kept a debt that could not be paid (b43d411).
- A former owner goes on publishing until it gets the new map, and at first that kept its feeders' debts growing with the clock. A gateway that is cut
  from the coordinators never gets it. After one other gateway's restart, about half of all answers in a drill were stale until the cut ended, over 20 s later.
  Such a gateway now leaves a debt only when it stops, and the marks ended within a second (5fa26ab).
  Since its commits reopen the debt too (804532d), they last until its devices have left: 4 s with 8,000 devices, and 11 s with 60,000. That was left, as it errs on the safe side.

## The price

In doubt the aggregator waits. One that restarted just as a gateway was cut from the coordinators refused the windows from before its start for
about 6 s. The same drill's window age p99 was 8.5 s, against 2.2 s with 0.2.0. Probably the old owner's devices kept its feeders unsettled until their next
greeting. Live windows were not held up.
