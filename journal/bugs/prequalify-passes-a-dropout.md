# prequalify-passes-a-dropout

Found by a tester of the products, in 0.5.0.

**Wrong answer.** In a rehearsal for FCR-D, the fleet falls to nothing 7 s after its full activation at the ramp to 49.0 Hz, and stays there for 10 s. Every rule passes, and it exits 0. 3 of 3 runs.
The Nordic FCR requirements (3.1.2) allow no fall below the power at 7.5 s until the next ramp. products.md doesn't list that among its differences.

Cause: `Played::sequence` (`export/src/prequalify/rules.rs`) looks at nothing after 7.5 s of that ramp. A full test has the same rules.

**Test:** `audit/cases/answers/prequalify_passes_a_dropout.py`.

**Fix:** a new rule holds every 0.6 s up to the next ramp against the power at 7.5 s. It allows 5% of the capacity, as for a settled power, since with none any noise would fail.
`a_fleet_that_drops_out_before_the_next_ramp_fails` shows it.
