# listed-files-count-too-many

**Found by** the deterministic simulation, with seed 104017276.

**Shows:** after a corrupt disk, the listed files add up to 1,278 readings where 1,200 exist.

**Cause:** the simulation's check, and not the product. Each pair seals by itself, and the run ended when some had sealed the eleventh span and others had not. The check expected ten spans of every feeder.
The list of files had no feeder twice in any period.

**Fix:** the check counts each feeder's sealed spans.

**Wrong guess:** a salvaged file that was listed beside its replacement.

**Test:** `a_run_may_end_while_only_one_pair_has_sealed_a_period`.
