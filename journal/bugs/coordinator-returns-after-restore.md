# coordinator-returns-after-restore

**Found by** a review of the coordinators and a trial of the operator's tools, in 0.3.0.

**Showed:** a coordinator that came back after a restore undid later stops and revocations, blocked all orders, or applied the new entries on top of
its old state.

**Cause:** the restored log went on with terms that the old history had used and passed.

**Fix:** a history begins with a term from the median wall clock's milliseconds, or as far ahead of that as its log was, and above any version that a node shows (`raft/guard.rs`). Raising a term is
always safe in Raft, and its own rules then do the rest: the old log loses every election, and each new entry outranks the old one at its index, which
the check for rival entries needs. A separate incarnation in every call was considered and dropped, since a follower can't tell whether its log
belongs to an incarnation that it has not yet applied. Old coordinators that still have a majority among themselves, after a restore on other
machines, are told at their old addresses and fall silent.

The seeded test then found three more. After two restores a returning log can have *higher* terms than the backup's entries, so the check for rivals now
compares ids exactly, and such entries are dropped before a snapshot is installed. And a restore kept the backup's voters if most of them answered, though one had been replaced.
Later it found that Raft takes a log's last change of members but one for committed, even before it is applied, and panicked when that was truncated. The check for rivals now covers that entry,
and a snapshot that Raft has yet to report as applied.

**Tests:** `a_coordinator_that_returns_after_a_restore_takes_the_new_history`, `a_coordinator_that_returns_after_a_restore_loses_an_election_of_all`,
`a_majority_that_outlives_a_restore_on_other_machines_grants_nothing_more`, and the seeded test.

**Cost:** ten datagrams a second to each of up to 16 former addresses, for good.

**Left:** while such an old majority is cut off, it commands the devices that it reaches, and for up to 0.1 s and a lease after the cut ends. After
`rebuild` its addresses are unknown. If most wall clocks were far ahead at a start since the backup, the old history's term is the higher. A returning log then
wins, and the nodes' versions stop the fleet.
