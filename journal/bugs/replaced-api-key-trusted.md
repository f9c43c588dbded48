# replaced-api-key-trusted

**Found by** a review of the deployment, in 0.3.0.

**Showed:** for a day after `rotate api`, `--dir` gave new tokens to the holder of the replaced key.

**Cause:** nothing but time ended the trust in a former authority.

**Fix:** a second `rotate api` within that day ends it, and changes no key. The threat model asks for both steps after a theft.

**Tests:** `a_second_run_ends_the_trust_in_a_replaced_api_authority`. It was not run against the old code; the case was right afterwards.

**Left:** between the two runs the thief still gets tokens, each for minutes.
