# export-from-0-and-hangup

**Showed:** a tester of the clients. `export commands --from 0` always failed, and SIGHUP left the hidden file with households' readings.

**Cause:** the check of a gap asked for the window that ends 200 ms after 1970, which the API takes for a time in seconds. Only SIGINT and SIGTERM were handled, and only by exports.

**Fix:** a gap from the beginning has no first window to check. Exports and reports make their hidden file in one place (`export/src/partial.rs`), which also handles SIGHUP and SIGQUIT. A signal that the
process was told to ignore, as by `nohup`, stays ignored.

**Tests:** `an_export_is_whole_or_fails` and `a_hang_up_leaves_no_file_behind_and_ends_no_export_under_nohup`.
