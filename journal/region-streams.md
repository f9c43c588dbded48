# A region and its own gateways

## The problem

Every gateway sent every aggregator a piece of each of its regions, ten times a second, and a window waited for all of them. With 66 gateways, any one that was
late held back all 24 regions. Placement had also dealt each region's 500 feeders over all 66, so dropping the strangers would have dropped nobody. [Fixed partners](fixed-partners.md) now keep a region on at most 17.

A watermark named the version of the whole map. So an order, or a move in another region, made every word useless until both sides had the same map again.

## Options

| Option | Outcome |
|---|---|
| The owner alone sends a claim of which windows are whole | Not built. A former owner publishes for 2 s after a move, and its successor can't vouch for that until it has fetched it. Every orderly move would be `stale` for about 3 s, where today none is |
| One heartbeat from each gateway stands for all regions that it doesn't name | Not built. It keeps the traffic of all pairs |
| Aggregators subscribe, and gateways send nothing else | Not built. A restarted gateway would be silent until asked, and one with a newer map would publish to nobody |
| **A stream runs while its gateway holds a feeder, has something to say, or is asked** | A stream at rest looks silent, and silence only ever adds doubt. So a wrong list of gateways can cost a mark, but can't hide one |

A watermark now names the latest epoch of its own region's placements, and counts for a feeder if it is no older than that feeder's placement.
Six maps by feeder became one `Debt` for each feeder that has any. Doubts are kept once for each owner, and no longer for each feeder.

Three rules did need every gateway:

- **A skipped map** may have given a feeder to anyone, so all gateways counted as its former owners. Now the region's own do. Any other is named by its copy, and by its tenure, which no gap closes without.
- **An aggregator that is cut from the coordinators** doubts all feeders once two gateways are unheard. That now goes by the gateways' reports, which carry their time. It notices after 600 ms, where the streams took 300.
- **Lost power** was asked of all gateways. Now only time from before the aggregator took the region is.

The simulation has six feeders, so with eight gateways most streams rest. 1,000 seeds of `lingering` passed so, and 15 run in CI.

## Marks that lasted too long

**After a blackout.** See [stale-outlasts-blackout](bugs/stale-outlasts-blackout.md).

**At a handover.** The outside check's plan `horizon` had once shown `handover` for 5.5 s after a gateway's return. That did not show again in one run of b798bb20. But its record had the same mark on *live* windows for
all the 78 s that a holder was away. A gap was one range, and stayed open for the absent holder. Each later move, however orderly, stretched it to the present. Now the windows that really lack something have
their own range. That first attempt changed nothing in a second run: the absent gateway was also a former owner, whose silence still counted up to the end of the whole gap. Each former owner now has its own end. In the first 55 s of a third run, which was not judged, the live stream carried the mark until 15 s after the start.

The old rule also needed a word by exactly the newest map, while feeders that go home make a map every 250 ms. Either could explain the 5.5 s, and neither is proven to.

## Streamed setpoints

Each made a map, and each map cost every node a fetch, a pass over all feeders and an fsync of its version. With 24 regions and a setpoint every 4 s, that is 576 fetches a second by arithmetic.

Taking setpoints out of the map would have given leases and restores a second version to get right. Sharing the placements between maps would have kept the messages and fsyncs.
So the map stays, and coordinators don't tell gateways and relays of one that only streams. That leaves 72 fetches. It needed the regions' own epochs first, since gateways now stay on older maps than aggregators. Its CPU time was not measured.
