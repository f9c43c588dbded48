# secrets-in-clear

**Found by** a review of the deployment and a review of the guards, in 0.3.0.

**Showed:** with `listen` on loopback and `public` on a network, or with `--api http://HOST`, tokens crossed the network unencrypted. An
error about `keys.toml` quoted a key.

**Cause:** the scheme followed `listen` alone, the client took any URL, and the parser's message was passed on.

**Fix:** plain HTTP needs both addresses on loopback. The client refuses `http` for other hosts. Errors about TOML leave out string values
and any word of 20 characters or more.

**Tests:** `no_token_leaves_the_machine_in_the_clear` and `no_error_quotes_a_key`. They were not run against the old code.

**Cost:** a proxy that ends TLS in front of a loopback `listen` must now speak TLS to it.

**The archive.** Its client took `http_proxy` from the environment, so a loopback archive's plain traffic went to the proxy. For `http://`
it now uses none (`archive/src/s3/mod.rs`); `https_proxy` still applies to `https://`. The test is `plain_http_goes_to_no_proxy`.
