# sign-out-undone-by-back

**Found by** a tester of the console, in 0.5.0.

**Shown.** After "Open it there" and Sign out, Back gave a live console, which disarmed a region.

**Cause.** The move copied the token to another origin, and a sign-out can clear only its own origin's storage.

**Fix.** The move signs the first page out, so a tab holds the token at one origin only.

**Test.** "going back after a move to another aggregator doesn't undo a sign-out", in Chromium.

**Cost.** If the other aggregator fails just then, the operator must sign in again.
