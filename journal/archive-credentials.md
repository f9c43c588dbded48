# Uploads that are retried, checksums, and keys that expire

A comparison with `object_store` and S3's documentation found three mismatches.

| Problem | Cause | Now |
|---|---|---|
| One 503 discarded a whole upload | Retries ended 5 s after the first try began, and a part takes longer under 80 Mbit/s. Quick refusals used all three in 0.4 s | Uploads have six retries over about 5 s of pauses, and no limit in time but the part's own. Reads keep theirs, since a query waits for them |
| Object Lock refuses uploads without a checksum | None was sent | SHA-256, which the signature needs anyway. SeaweedFS takes it, also in parts. No bucket with Object Lock was tried |
| No role could be used | The key was two fixed strings | `key_from_environment` leaves keys to the library's providers, which renew them |

`AmazonS3Builder::from_env` would be one call. But with no variable set it asks the machine's metadata address, and it takes
endpoints and `skip_signature` from the environment too. So `credentials.rs` lists the complete sets of variables, hands over one, and
refuses otherwise. Web identity needs its endpoint spelt out for the same reason. The cost is that an EC2 instance's own role can't be used.

A client for plain HTTP no longer loads the machine's certificate authorities, without which it could not be built.
