# small-guards

**Found by** a review of the guards, in 0.3.0.

**Showed:** `node add` took line breaks in a site, port 0 and reserved ids. An order's body had no time limit, and a revoked admin's upload
kept the place for enrolments. `revoke-token` refused a token of the former key. The list of revocations never emptied.

**Fix:** `node add` applies the rules of the cluster file. A body has 10 s, and an upload ends with its token. `revoke-token` tries the
former keys. The id of a token that expires holds the day of that, and a full list drops those that have passed it. Emptying the list at a
rotation was dropped: new tokens are signed with the former keys too, so nobody can tell which revoked ones a rotation has ended.

**Tests:** `a_full_list_of_revocations_drops_the_expired_and_no_other`, and the first test of `api/orders.rs`. They were not run against the
old code. The time limit, the upload and the former key have no test.

**Left:** 10,000 revoked tokens that never expire still fill the list. A connection still takes two descriptors, which matters under a hard
limit of 1,024; the units allow 65,536.
