# blank-header-refuses-stop

Found by an outside test of 0.6.0.

**Showed:** a script whose preview had failed sent `If-Unchanged: "null"`, `""` or an empty `Given-At`. The emergency stop got 400, and all 20 devices followed on.

**Cause:** the headers were parsed before the stop was exempted from them.

**Fix:** a stop drops `If-Unchanged`, and any `If-Match` or `Given-At` that can't be read. A readable `If-Match` still counts, so that a stop which was held up doesn't undo a later resume.

**Left:** an unknown parameter or a body still gets 400. A misspelt `preview` must not stop the fleet.

**Test:** `audit/cases/orders/blank_header_refuses_stop.py`.
