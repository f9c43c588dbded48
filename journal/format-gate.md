# Switching the rules of the log

**Problem.** Several fixes change what an entry of the Raft log does, or add to the state. A cluster of 0.5.0 is upgraded one node at a time, so for a while two releases apply one log. They compare
checksums of their states, and the one that differs sets its log aside. Until 0.5.0 the first boot of a release switched the rules, which was right only because all were stopped for an upgrade.

**Chosen.** Coordinators tell each other the newest format that they know, in a kind of message that 0.5.0 drops. Once all of the map have, the leader proposes `Command::Upgrade`.
Until then the snapshot is that of 0.5.0, byte for byte. After it, the new state follows as CBOR, by name, so that a further field needs no frozen copy of the old types.
`raft.log` names the format again just before the first entry that needs it. 0.5.0 already refuses such a record wherever it stands. Without it, it would take the entry for damage and replace the file.

| Option | Why not |
|---|---|
| Switch once a majority knows, if the rest are down | A paused coordinator of 0.5.0 would come back to a log that it can't read, and the cluster would have lost its spare without a word |
| Wait for all at a restore too | The backup's other coordinators may be gone, and the restore itself is among the things that the new rules mend |
| Name the format in each boot's entry | 0.5.0 can't decode the entry |
| Convert the whole snapshot, as from formats 1 to 3 | It needs a frozen copy of every type, and a writer for it while the releases are mixed |

**Cost.** The way back to 0.5.0 ends when the last coordinator is upgraded. A dead coordinator keeps the old rules, and their bugs, in force until it is removed.

**Tests:** `crates/coordinator/tests/machine/upgrade.rs`, and `the_file_names_a_later_format_before_its_first_entry_or_snapshot_and_no_sooner`.
