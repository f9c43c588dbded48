# aggregator-dates-token

The threat model listed it.

**Shows:** a stand-in for an aggregator told `disarm` that it was half an hour later. The token that it then got disarmed the region when that time had come.

**Cause:** the client [believes the time in a refusal](lasting-admin-token.md), and signs again (`client/bearer.rs`).

**Fix:** the client first shows the new token to the coordinators, who could give any order anyway, by asking for an empty page of the audit log. Coordinators of 0.5.0 answer that too.
If none answers, it signs only for a time that its own clock has passed.

**A wrong guess:** the first fix asked only about times ahead of its own clock. The case's cluster runs an hour behind the machine, so its lie was in the client's past, and still worked.

**Cost:** a machine whose clock is over 2 minutes behind, and which reaches no coordinator, is told to check its clock.

**Left:** a machine whose clock is ahead dates its own first token ahead. No aggregator has a say in that.

**Tests:** `an_aggregator_alone_gets_no_token_for_a_later_time`, and the case `aggregator-dates-token`.
