"""The cluster keeps its books and its time, and recovers."""

from .promise import Promise, fact, one

RUNNING = [
    fact(
        "audit", "Each order that was retried under one key is in the audit log once, in order, and the last one stands"
    ),
    fact("roster", "The roster is what the enrolments' answers said"),
    fact(
        "restored", "A restore is noticed, undoes what followed the backup, and is not undone by a node that missed it"
    ),
    fact("agreed", "After a change of coordinators, all have one map, and show the true members"),
    fact("history", "Commands and megawatts survive the loss of one aggregator's disk"),
    fact("archive", "Files leave the gateways only for an archive that `rebuild` takes, and it names what is missing"),
    fact("resumes", "A resume that doesn't say which stop it lifts, or that names an earlier one, is refused"),
    fact("calm", "Without a fault, no feeder moves, even in a flood"),
    fact("rolls", "A rolling restart refuses no order"),
    fact("keys", "`status` counts the devices with new keys truly, old keys end, and an absent device catches up"),
    fact("batches", "Devices send live batches while their region allows that, and only then"),
    fact("rests", "In a large region that is healthy again, most voters go back to rest"),
    fact("tokens", "A revoked token works on no aggregator"),
    Promise(
        "time",
        "The time that devices are told is within 0.5 s of the truth",
        """from welcomes where abs(error_ms) > 500 + trip / 1000
            and not exists (from leaps l where l.t between welcomes.t - trip and welcomes.t + 1000)""",
        [f"update welcomes set error_ms = 60000 where {one('welcomes', 'trip < 1000000')}"],
    ),
    fact("settles", "After each fault, `status` shows all well within 90 s, and orders succeed"),
    fact("alive", "No node or subcommand crashes, panics or hangs"),
]
