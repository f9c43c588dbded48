# A cut-off site's aggregator gave short windows and an old `enrolled`, unmarked

**Found by** a tester of the core promises. The same tester's `final-window-changes-after-cut` had such a window become `final`, and then change.

**Causes.** An owner on the aggregator's side of the cut went on speaking after its feeders had moved, and its empty stream counted as whole. Any one node could vouch for the roster, also one that was cut off too.

**Fix.**

- While most coordinators have not confirmed its map for a second, and two gateways are unheard, a feeder is `stale` if its copy is unheard or in its owner's site (`cut.rs`).
  A review of the fix (`two-cut-off-sites-show-zero-unmarked`) cut two sites of five off, and found that pages had no such check. So it holds for pages too, and for every feeder if most coordinators are in sites of which no gateway is heard. It now holds for [every feeder](cut-through-sites-shows-zero-unmarked.md).
- The roster needs the word of half of the coordinators, of every other aggregator, or of most gateways and more than one site (`headcount.rs`). An enrolment [waits](final-window-changes-after-cut.md) while such a part is away together with an aggregator.

**Tests.** `an_owner_that_is_cut_off_with_this_aggregator_vouches_for_nothing`, `it_takes_most_coordinators_every_other_aggregator_or_most_gateways_to_vouch`, and the tester's first case, which failed before.

**Cost.** While most coordinators, most gateways and an aggregator are down, new windows are `stale`.

**Failed.** Taking the word of any node in the sites of most coordinators: the second case cuts through the sites. Taking only that of coordinators and aggregators: with all coordinators and one aggregator down, every window was `stale`.
