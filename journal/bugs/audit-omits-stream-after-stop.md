# audit-omits-stream-after-stop

**Found by** a tester who checked a record of clients' requests, in 0.5.0.

**Showed:** a stream that began again after a stop and a resume was not in the audit log.

**Cause:** only orders on the region ended a stream's entry, and a stop is none.

**Fix:** any other order does, as the manual says.

**Tests:** `a_stream_is_entered_again_after_a_stop_and_its_retries_are_known_as_long_as_any`.
