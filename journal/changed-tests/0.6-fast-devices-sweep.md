# A fast device's samples in one sweep

The judge, the links, the meters, the floods and `drills/worst-day.toml` are unchanged. [longer-bundles.md](../longer-bundles.md) has the reasons. [A second reader](0.6-stalls-verdict.md#the-last-changes) has checked these changes.

| Change | Is it kinder? |
|---|---|
| A sweep that makes up for a nap also takes the device's next sample, if that is past due. Before, a device that had stopped being quiet got an alarm for it, and the reading missed its bundle | The sample keeps its time, and its link its delay. Bundles are fuller, as a real concentrator's would be. But [the second reader](0.6-stalls-verdict.md#the-simulator-the-drills-and-the-judge) found that such a device's retry or hello can leave up to a sweep late, which the lag doesn't show. That is not mended |
| `no_reading_of_a_fast_device_misses_its_bundle_in_a_punctual_shard` | New |
| The bundler's test expects 72,000 µs, where it had 36,000 | It follows the product's constant |
| `relief_leaves_an_heir_room_for_a_feeder_that_costs_more_than_its_estimate` | New. The simulation's overload tests, which led to it, are unchanged |
