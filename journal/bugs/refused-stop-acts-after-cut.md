# refused-stop-acts-after-cut

**Found by** a tester of the core, in 0.5.1. Its case passes on 0.5.0.

**Showed:** while a site was cut off, a stop with `If-Match` was overtaken by another stop and a resume. It got 503 in that site, and its retry got 412, "nothing was changed", in another.
When the cut healed, the whole fleet stopped.

**Promise:** no order acts after its refusal, or after a later one on its subject.

**Cause:** the fix of [full-disks-block-emergency-stop](full-disks-block-emergency-stop.md). The cut-off coordinator judges the stop by its old state, and keeps it without its sender's version.
`Stop::is_settled` in `coordinator/src/coordinator/unsaved_stop.rs` yields only to an outcome, which this 412 doesn't leave, or to a resume from after the stop's arrival. `press_stop` then proposes it with the newest version.

**Wrong guess:** that it is enough to cut one coordinator off from the others. Aggregators ask the leader first, so that one never gets the stop.

**Fix:** a kept stop keeps the version that its sender named, and is void once that is superseded. A request can gain no field, so aggregators say it in `held`, which a stop has no use for.

**Cost:** such a stop also yields to an earlier resume that was waiting for the same full disks. Its sender has then had no confirmation. One without `If-Match`, or with `--dir`, still wins.

**Test:** the case `refused-stop-acts-after-cut`.
