# browser-cannot-post-json

**Found by** a tester of the clients, in 0.5.0.

**Shown.** A page of another origin could not post with `Content-Type: application/json`.

**Cause.** The header was not among those that CORS allows. The console sends none, so no test did.

**Fix.** It is allowed.

**Test.** The case of this name, which is wrong on 0.5.0.

**Cost.** None.
