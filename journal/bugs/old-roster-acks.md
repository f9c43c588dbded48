# A gateway with an old roster acked and counted revoked and moved devices

**Found by** the outside check, a review of the guards and a review of the coordinators, in 0.3.0.

**How it showed.** With its owner cut off from the coordinators, a revoked device was acked and counted, and 67% showed as complete for good. A moved device's page lacked its acked readings. With slow disks on the coordinators, a move
counted from 8 s before `enrol` returned.

**Cause.** An enrolment counted from 2 s after its proposal, whoever had it, and a gateway went by a roster of any age. Pages cut a seat off at the end of its term.

**Fix.** No such reading is taken in the first place, since totals only rise and a log only grows.

- Before it proposes an enrolment, the leader gives the gateways notice of the seats that will end, through the aggregators if need be (`coordinator/src/notices.rs`). It waits for one gateway of each pair that may still ack for those feeders.
- An owner takes a reading only for a window that has been vouched for, 1.8 s at a time (`gateway/src/vouching.rs`). Either a majority of coordinators says that no enrolment is under way, or the copy does with each commit, leaving out the seats that
  either of the two has notice of or knows to have ended. So a pair needs no coordinator, and only the seats in question ever wait.
- If both gateways of a pair don't answer within 5 s, `enrol` names them and needs `--force`. Saving without coordinators and enrolling without gateways can't both be had.
- Pages read a seat beyond its term, for forced enrolments and for what earlier releases saved.

A lease from the coordinators alone would have stopped saving without a majority. A refusal by the copy alone leaves the rows in the owner's log, from where they are offered and counted.

**Tests.** `a_seat_ends_only_once_one_gateway_of_each_pair_has_notice` in `coordinator/tests/machine/pairs.rs`, `a_reading_waits_while_an_enrolment_may_have_ended_its_seat` in `gateway/src/intake/tests.rs`, and that of `vouching.rs`. They use the
new types, so they can't run against the old code.

**Cost.** A move or revocation takes one more round trip, and 0.5 s more just after a gateway has died. An owner that hears neither its copy nor a majority of coordinators takes no new window after 2 s. It could not have acked those, but it
now gives no loads for feeder limits either. `Command::Enrol` has a new field.

**Left.** After `--force`, a pair that was only cut off goes on counting those seats until it hears a coordinator. Its windows are `stale` while it is away, and [stay so](forced-move-counts-twice.md) if they include those devices. A relay with an old roster still welcomes a revoked device.
