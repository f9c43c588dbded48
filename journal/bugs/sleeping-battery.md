# sleeping-battery

**Found by** a tester of the agent, in 0.5.0.

**Shown.** A battery that showed no charge or no rating at the scan was never offered.

**Cause.** That of [keeps-old-rating](keeps-old-rating.md).

**Fix.** The same. An inverter becomes a battery once it shows a charge.

**Test.** The case of this name, which is wrong on 0.5.0.

**Cost.** None more.
