# viewer-reads-demand-from-bounds

**Found by** a tester of the clients, in 0.5.0.

**Shown.** The bound of a feeder with one home gave that home's demand within 20 W.

**Cause.** A bound is the room under the limit over the headroom, and viewers got it exactly, from the region and from the command log.

**Fix.** A viewer is told of no single feeder. It keeps the counts, in the metrics and the commands.

The first plan was to keep the feeders' names and drop their bounds. But in a ramp, the activation at which a feeder enters the list is its bound.

**Left.** `activation` and `boost` stay exact, as every device gets them. They resolve a thousandth of a region's headroom, which is under 100 kW in a region of under 100 MW, but they name no feeder.

**Test.** The case of this name, which is wrong on 0.5.0. Also `api/viewers.rs`.

**Cost.** A viewer's console and `status` name no limited, capped or disagreeing feeder.
