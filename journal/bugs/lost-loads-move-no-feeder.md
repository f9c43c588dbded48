# lost-loads-move-no-feeder

**Found by** a tester of the core, by reading.

**Showed:** one of three gateways lost its UDP to the aggregators, while its TCP got through. Its feeder stayed with it, though the copy was sound.
The feeder's demand then rose to 150% of its default limit. It stayed at 150% for 12 s, and over the limit for 18 s.
The windows had every reading meanwhile. `status` called the feeder `CAPPED`, and the gateway `up`.

**Promise:** judging.md: no feeder stays "over its limit for more than 2 s while it could have been relieved". placement.md: a node "is judged by the work that it completes", and if a gateway "reaches no aggregator of some region", owner and copy swap.

**Cause:** loads go by the urgent lane, where a silent peer is not noticed. `lacks_aggregator` in `coordinator/src/placement/watch/gateways.rs` goes by the gateway's `unreachable`, which doesn't name an aggregator whose stream works.
The controller knows that it lacks the loads, but placement doesn't ask it. The devices are acked, so they tell a new baseline only in their routine hellos, every 20 s.

**Fix:** no feeder moves. An aggregator that gets four of a gateway's messages of power by its stream, and no loads between them, says so. The gateway then sends its loads by the stream too, until 3 s after the last such word.
A move was the other option. It would take over 2 s, and can't help if most gateways have the fault.

**Cost:** two new kinds of message, which 0.5.0 drops.

**Left:** loads have no second way if no aggregator's datagrams reach any controller.

**Test:** the case `lost-loads-move-no-feeder`.
