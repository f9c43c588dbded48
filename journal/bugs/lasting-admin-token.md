# lasting-admin-token

**Found by** a review of the guards, in 0.3.0.

**Showed:** `status --dir` presented an analyst's token and `disarm --dir` an admin's, and neither expired.

**Cause:** the client made two tokens for everything.

**Fix:** each request gets a token of the least role, for its path alone, from 2 minutes before it until 2 minutes after its timeout
(`client/bearer.rs`). If the operator's clock is wrong, the 401 tells the time and the client signs again. The token has a start too, so an
aggregator that lies about the time gains no lasting one. `nordlicht token` and the link of `up` expire after 7 days, unless the role is
viewer or the maker says `never`.

**Tests:** `api/tokens.rs`, and one each in `client/bearer.rs` and `token.rs`. They were not run against the old code.

**Cost:** one signature a request. Scripts that keep a token must ask for its life.

**Left:** coordinators don't know the path, so a stolen aggregator can give any order of that role for those minutes. The stop that goes
straight to the coordinators has a token without expiry, so that no clock can block it.
