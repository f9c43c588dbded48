# A disk that came back after an outage was checked before its files counted again

**Found by** a tester of the gateways' fixes, whose disk was dead for 11 s while the other holder was wiped. A false loss showed for 5 to 10 s.

**Cause.** A file was set aside after 7 s of errors, even if the whole disk was out. The catalogue checked the disk as soon as it worked, and the file's next try came up to 20 s later.

**Fix.** Errors count against a file only while the disk is seen to work (`store/src/sealed/retrial.rs`). While it doesn't, none of its copies count anyway.

**Test.** `every_file_counts_as_soon_as_a_disk_that_was_seen_to_be_out_is_back` in `store/tests/passing_errors.rs`.
