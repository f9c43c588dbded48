# slow-writes-fall-short

**Fixed.** Found by a tester of the agent, as two leads.

**Showed:** a battery that takes 0.6 s for each write gave less than it offered. One that takes 0.35 s for every request was not steered, and nor was a hybrid inverter whose solar power exceeds its battery's rating.

**Causes:**

- It takes up to five writes to borrow a model, and as many to give it back. No poll came between them, so the meter seemed silent for 3 s. That ended the setpoint and the baseline, over and over.
- A round from one renewal to the next had up to seven requests, and was judged by the time of reads alone.
- The most that an inverter may feed in by itself was taken to be its battery's rating.

**Fix:** the meter is polled between those writes. A battery's round has five requests, and reads and writes are timed apart. A hybrid may feed in up to the inverter's rating, and offers to cut that but not to raise it.

**Test:** the case of this name, which is wrong on the build before, and `a_hybrid_offers_to_cut_solar_power_beyond_its_batterys_rating_and_none_on_top`.
