# small-loss-keeps-period-unfinal

**Open.** The manual listed it as a limit.

**Shows:** a loss of 600 ms keeps the rest of its ten minutes from becoming `final`. Of 13 later windows, none was `stale` and none became `final`.

**Cause,** as the manual gives it: finality is decided for a whole period.

**Test:** the case `small-loss-keeps-period-unfinal`.
