# reload-takes-cut-secrets

**Found by** a tester of the operator's tools.

**Showed:** each controller's `secrets.toml` was cut before its last tables. `config check` passed, the nodes reloaded, and 0 of 30 devices were commanded.

**Cause:** TOML that is cut between two lines is still TOML, and the missing keys have defaults.

**Fix:** the first line of every file of keys says that a mark ends it, and a file without that mark is refused. That covers `admin/keys.toml` and the tunnels' files too.
Both are comments, since 0.5.0 refuses unknown keys, and reads these files during a rolling upgrade.

A length or checksum was not chosen: stores of secrets add or strip a last newline.

**Test:** `a_file_of_keys_that_is_cut_at_any_byte_is_refused`.

**Left:** a file that 0.5.0 wrote has no mark until `init` has run again.
