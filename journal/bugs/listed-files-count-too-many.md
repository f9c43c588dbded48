# listed-files-count-too-many

**Open, and not traced. Found by** the deterministic simulation, with seed 104017276.

**Shows:** after a corrupt disk, the listed files add up to 1,278 readings where 1,200 exist. A salvaged file that is listed beside its replacement would explain it. Whether a client sees any of it is not known.

**Test:** `known_listed_files_count_too_many`.
