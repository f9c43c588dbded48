# aggregator-dates-token

**Open.** The threat model listed it.

**Shows:** a stand-in for an aggregator told `disarm` that it was half an hour later. The token that it then got disarmed the region when that time had come.

**Cause:** the client [believes the time in a refusal](lasting-admin-token.md), and signs again (`client/bearer.rs`).

**Test:** the case `aggregator-dates-token`.
