# Where the time goes

## The question

What stops `drills/worst-day.toml` with all 4 million devices on one idle machine with 32 cores: which role, in which stretch of the day, and is it work, a tail or waiting?
A smaller drill can't say, because the servers' fixed costs, the caches and the memory's bandwidth don't scale with the fleet.
