# A second device with one id was acked, and not saved

**Found by** the outside check and a review of storage, in 0.3.0.

**How it showed.** A twin that sent only a backlog had 15 of 15 readings acked as saved, and none was stored. The same happened just after a feeder's move, and behind the first device's concentrator.

**Causes.**

1. A duplicate was acked on its bit alone, unless two live frames of slot 0 had met at this very owner.
2. One ack covered all the new slots of a seat, and went to the source of the last. Each twin could win some slots.
3. An ack names only its seat, and a concentrator sent it to whichever link had last named that seat.

**Fix.**

1. Every duplicate is compared with the saved reading: at its commit in the feeder's six newest blocks, and otherwise in the log, on a thread of its own. `sharing.rs` and `covers_held` are gone.
2. A seat's new readings from a second address get their own ack.
3. A concentrator keeps a seat with its link until that has been silent for 2 s. It drops the second link's frames and hellos, so that device goes direct, where it is refused with verdict 3.
4. Two owners could each take one twin's reading for a slot, in a handover or a failover. A copy now fences a former owner at the first slot that it has already. A seat with a refused rival gets a free slot only once no other gateway can have it, and the owner tells its copy of such seats (`gateway/src/rivals.rs`).

The device protocol is unchanged.

**Tests.** In `gateway/src/intake/tests.rs`, `a_second_device_with_the_same_id_that_sends_only_a_backlog_is_refused` and `two_devices_with_one_id_are_each_acked_only_for_the_slots_that_they_won`. In
`concentrator/src/directory.rs`, `a_second_device_with_one_id_gets_no_acks_of_the_first_and_is_left_to_go_direct`. They were not run against the old code. The test that replays read no log is removed, since it demanded the cause.

**Cost.** A commit with duplicates decodes up to six blocks. An older duplicate is acked one commit later, and a flood of replays reads the log, at most 8 MiB for each feeder and commit. Neither was measured. A device that comes
back within 2 s under a new address waits that long at its concentrator. A false header can keep a device off its concentrator, where it could only divert replies before.

**In the simulation.** One seed in seven has four twins: live or with backlogs alone, direct or behind the first's concentrator. Before the fourth fix 5 of 200 such seeds failed, and after it one: seed 12, in which a twin first appears while both holders are away.
That case can't be prevented, and is [named as a loss](two-readings-one-slot.md).
