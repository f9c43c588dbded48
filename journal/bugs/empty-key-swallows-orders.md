# empty-key-swallows-orders

**Found by** a tester who checked a record of clients' requests, in 0.5.0.

**Showed:** a second stop with `Idempotency-Key: ""` got 200, and stopped nothing.

**Cause:** a key of no bytes was ignored. But the header's standard form is a quoted string, so an unset variable gives two quotes.

**Fix:** a key of only quotes and blanks is no key.

**Tests:** `a_stop_is_no_retry_if_its_key_is_empty_or_was_used_under_another_name`.

**Left:** any other constant key still makes the second stop a retry of the first. The two requests are the same, byte for byte, and a retry must not act twice.
