# sign-in-leaves-token-behind

**Fixed.** Found by a tester of the console, in 0.5.1. The fix of [sign-out-undone-by-back](sign-out-undone-by-back.md) had left it.

**Showed:** after a wrong token, a valid one moved the page to the other aggregator. Sign out and Back then gave a live console, 3 times of 3. With that aggregator paused, the page hung with the token in its URL. The live stream outlasted any sign-out.

**Cause:** signing in stored the token, and then loaded a page. A 401 counted as a failed aggregator, so that page was another origin's, and the token went along in the URL.

**Fix:** signing in loads no page. The token is checked with any aggregator that answers, and a session then begins in place. Its end aborts every read.

- A stored token counts only after a reload. One origin can't clear another's storage, so no page that Back reaches may trust its own.
- "Open it there" opens a tab, which asks its opener for the session. A URL's fragment stays in the browser's list of visits, even if the page removes it. `window.name` is kept with the tab's history.
- A refusal or a confirmation counts only if it has `Cluster-Time`. A proxy's 401 had signed the page out, its 404 had refused an order, and its 200 had confirmed one.

**Wrong guess:** that nothing but data had to be reset without a reload. The banner stayed hidden after a sign-in, which the test of the move caught.

**Tests:** `sign-in.test.js`, in Chromium.

**What remains:** the link that `nordlicht up` prints has a token. The page takes it out of the tab's history, and can't take it out of the browser's list of visits.
