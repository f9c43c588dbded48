# recalled-commands-shown-as-none

**Fixed.** Found by an outside test of 0.6.0.

**Showed:** what an aggregator sent to the controllers was lost for 1.9 to 2.6 s. After 7 of 54 such cuts, 35 answers had no command, no `commands_stale`, and `dispatch_missed`. The devices met the dispatch throughout.

**Cause:** commands that the aggregator fetched afterwards made its log whole, but didn't renew its newest command. A whole log without a fresh command was taken for proof that none was signed.

**Fix:** a fetched command can be the newest, dated by its signing. And the log proves that none was signed only if it has none after the newest.

**Test:** the case of this name.
