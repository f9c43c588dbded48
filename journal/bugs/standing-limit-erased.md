# standing-limit-erased

**Found by** a tester of the agent, in 0.5.0.

**Shown.** The agent connected, and an inverter with a feed-in limit of 70% went from 3,500 to 5,000 W.

**Cause.** The agent took every setting that it found for a leftover of its own.

**Fix.** It releases only a model that it has borrowed, which its timer of 3 s shows across restarts. It borrows none while somebody else restricts the inverter.

Capping under the standing limit, and putting that back afterwards, would keep the reserve. But model 123 has one cap and one timer. If the agent dies, the timer turns the cap off, and the standing limit is gone.

**Test.** The case of this name, which is wrong on 0.5.0.

**Cost.** Such an inverter only reports.
