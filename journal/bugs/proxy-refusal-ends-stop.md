# proxy-refusal-ends-stop

**Fixed.** The first of two proxies answered 404 for its dead aggregator. `status` and the stop exited 2, and all devices followed on.

**Cause:** the client took any 4xx as final.

**Fix:** only a reply with an aggregator's header is a refusal. See [what lies between](../between-client-and-aggregator.md).

**Test:** `no_reply_of_a_proxy_ends_a_request` in `api/tests/between.rs`.
