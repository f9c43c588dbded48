# One date and one judge

**Problem.** A dozen bugs let an order act late or twice. The log had three rules, each for some kinds of order, and all read the audit log, which knows when an order was carried out but not when it was given.
Aggregators judged the rest by maps that could be old.

**What can be known.** `Given-At` is the time of the sender's last reply, so it is only a lower bound. The moment at which an order arrives is an upper bound.

| Rule | Fails when |
|---|---|
| The later `Given-At` wins | B's last reply is a minute old, and it decides now. An order that A decided ten seconds ago then replaces B's |
| An order must be dated after the last one was carried out | A station has a second setpoint waiting while the first is on its way. The newer is refused, in plain use |
| **The first within one sender, and the second between senders** | Chosen. Two programs that share a token's name are taken for one |

An order without a header is dated by its arrival, which is both bounds at once. A stop counts from when it was carried out, for everyone.

The state keeps the last date of each subject (`state/dates.rs`). A refusal by date needs no memory, since those only rise. That matters: the client of 0.5.0 learns the time from a first, refused try with the same key,
so saving every refusal under the key would have broken it. Only the refusal of an arrival is saved.

The request can gain no field while releases are mixed, and an aggregator can't rely on a coordinator knowing a new kind. So the kind of date travels in its lowest bit.

**Tentative time.** After a blackout the clock goes on from where it stopped, through times that were handed out before. Telling the wall clock's time instead was considered, but makes a stop rest on a clock that is in doubt just then.
So a bare date gets 503. The subcommands work out their date on the present clock and send `If-Match` too, so they still work.

**`If-Match`** now also refuses a resume or an arming that would set an unseen order going, and any order of power after an unseen stop. A stream no longer holds up a disarming, an arming or the end of a manual setpoint.

The subcommands renew their `If-Match`, and go by date. So a held `resume` can set a later setpoint going. That is the outcome of both in the order in which they were given.

**Left.** Enrolments go by version only. Their subject is each device, and with the whole roster as one subject, a large file would make the revocation of a stolen device fail.

**Cost.** Orders of two senders on one subject that cross within their own latency now give one a 412, where both had 200.
