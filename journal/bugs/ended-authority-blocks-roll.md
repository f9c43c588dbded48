# ended-authority-blocks-roll

Found by a tester of the operator's tools.

**Shows:** `rotate api` says "run this command again; after a theft, do so at once". If that is done before the roll, the subcommands trust no running aggregator.
`deploy/machines roll DIR aggregator`, which would give them their certificates, waits for `status --wait` and exits 2. `status` fails until the files are copied by hand. `emergency-stop` still works.
By the code, the same happens without a second run if the roll comes over a day after the first.

**Promise:** keys rotate by `rotate` and `deploy/machines roll` (`docs/operate/keys.md`).

**Cause:** the script needs the API before each restart, and `rotate_api` drops the former authority without asking whether any aggregator has the new one.

**Fix:** if `status` fails, the roll first gives an aggregator its files and reloads it, which interrupts nothing. Refusing the second step would keep a stolen key trusted, and not help after a day.

**Test:** the case `ended-authority-blocks-roll`.
