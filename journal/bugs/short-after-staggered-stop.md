# short-after-staggered-stop

**Found by** a tester of saved readings, in 0.5.0.

**Showed:** the coordinators stopped 40 s before the rest, and started 5 s before them. An export up to now exited 0 with 600 of 1,813 acked readings. The last 5 s had neither windows nor gaps.

**Cause:** `time_is_behind` was true only after a restore. But the coordinators' own mark is behind in just the same way if gateways have outlived them.

**Fix:** it is true whenever the time is tentative. I weighed clearing it once every gateway has shown that it has nothing later. A lost disk can't show that, and "up to now" has no meaning while nobody knows the time.

**Test:** `a_tentative_time_is_behind_without_any_restore`.

**Cost:** after any power cut, an export up to now needs an earlier `--to` or `--allow-missing` until a device is heard.
