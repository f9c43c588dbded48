# lost-log-keeps-period-unfinal

**Open. Found by** the work on [small-loss-keeps-period-unfinal](small-loss-keeps-period-unfinal.md), whose fix leaves it.

**Shows:** both of a feeder's logs are lost. The later windows of those ten minutes are whole and not `stale`, but never become `final`. The same holds around the bad blocks of a sealed file.

**Cause:** such a log or file may return. What it brings is sealed as one file for the whole period, which either counts or is `late`. If the period were closed, the returned readings would count nowhere.

**Left to try:** closing by spans, with files that are `late` only in part.

**Test:** the case `lost-log-keeps-period-unfinal`.
