# versioned-bucket-keeps-expired

**Fixed.** Found by reading S3's guide beside the manual.

**Showed:** the manual asked for versioning, and for no rule that deletes. A DELETE then only adds a marker, so households' readings outlasted `readings_age_s` for ever, and so did their cost.

| Option | Verdict |
|---|---|
| Advise a rule that expires noncurrent versions | Needed, but a note alone leaves every bucket that was set up by the old manual as it is, in silence |
| Delete by version at once | The manual forbids the keys that, so that a stolen key destroys nothing. It would also end the way back from a mistyped retention |
| Read the bucket's rules, and warn | Rules have filters and differ between stores, so it would judge a promise and not the result |
| **List the versions, and erase or report what is overdue** | Chosen. The evidence is in the bucket, so it needs no state |

Every hour an aggregator lists the versions. One is due if retention has ended for its name, and its delete marker is 30 days old. The first condition keeps an object that somebody deleted by mistake.
A refusal, of the listing too, is a trouble of the upkeep, so `ArchiveUnkept` fires. Markers stay, since erasing one could uncover a version.

**Cost:** the key needs to list versions, and there is one more listing an hour. `object_store` has neither call, so `s3/versions.rs` makes them with its client and signer.

**Tests:** `a_bucket_with_versioning_keeps_no_expired_readings_in_silence`, which fails without the erasure, and `the_versions_of_deleted_objects_are_listed_and_erased` on SeaweedFS, with 1,001 versions. No real S3 was tried.
