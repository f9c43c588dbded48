# documented-setup-fails

**Found by** a review of the deployment, in 0.3.0.

**Showed:** a feeder that an enrolment had made could get no concentrator, and the refused edit broke every `--dir` subcommand. With over
116,000 `ids`, a coordinator's config outgrew systemd's credentials. By reading, a restored `raft.log` belonged to root.

**Cause:** concentrators were checked against the founding fleet, subcommands checked the whole cluster file, and nothing knew systemd's
limit.

**Fix:** a later feeder is a warning. Subcommands fall back on a copy of the file in force. A new cluster with `data_root` and a `[fleet]`
of over 900 kB needs `--force`, and the error says to enrol the devices. The steps of a restore give the `install` line.

**Tests:** two in `deployment/mistakes.rs`. They were not run against the old code; both cases were right afterwards.

**Left:** no unit has been run under systemd, so the limit and the `install` line rest on its manual.
