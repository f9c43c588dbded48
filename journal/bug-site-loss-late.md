# site-loss-late

**Open.** It did not show again on one machine, so no remedy could be judged.

**Found by** drills on an idle machine, and on separate machines.

**Showed:** with a million devices on one machine, the edge 0.9 s after a site was cut off took 105.8, 126.9 and 53.7 ms in three runs of 0.3.0. On separate machines, one edge
in 36 of `site-storm` took 123 ms: see [sites-on-machines.md](sites-on-machines.md).

**Cause:** not known. Most regions were late together, just after the gateways' feeders had moved and while the devices were resending.

**Since 0.3.0:** three runs on one machine took at most 63 ms. No change aimed at it, and the runs on separate machines were not repeated.

**Ruled out:** the estimator. In its model, a step 20 to 1,500 ms after the loss of one relay in three is commanded within 22 ms. Two later fixes may bear on it: a relay
[keeps devices with their concentrators](bug-worst-day-collapses.md) while it sheds hellos, and [sends faster](bug-one-relay-paces-for-two.md) while its partner is silent.

**The two remedies** of that entry were not built, since neither could explain the 50 ms that were lost:

| Remedy | Finding |
|---|---|
| Hellos on a thread of their own | On a relay with 800 feeders and 650,000 known devices, a hello takes 1.6 µs, the answer to a look-up 1.1 µs, a new map 0.1 ms and a region's list 0.04 ms (best of 7, without sockets). Routine hellos, even doubled, take a tenth of the thread. Votes wait for at most one full batch (11 ms) and all waiting look-ups (18 ms), which only a storm brings |
| Replacing relays a few feeders at a time | Devices learn of a new relay at their next greeting, so that work is already spread over 20 to 40 s. Spreading it further would leave feeders on one relay for a minute. And the late edge on one machine came 2 s before any replacement |

**Test:** `audit/known/drills/site-split-quarter.toml`. It is a race, and passes in most runs.
