# Retention that a clock can't hurry

## The problem

The example cluster said 7 days and had room for about one. Commands lived in the 200 ms chunks, and went with them after a day. And age was cluster time
less a limit, so wall clocks that came back from a blackout a year ahead would have deleted everything within seconds.

## Age

| Way | Why not |
|---|---|
| Save a clock of running time | It needs a file or a Raft entry, and is itself lost or restored with the disk |
| Cap how fast the limit may move | It needs the same, across restarts |
| Ignore gaps beyond some length | A leap just under that length still deletes early |

None of these was built. What was: time counts if this process saw it pass on its monotonic clock, or if there is data of it. That needs no stored
state. A real outage and a leap look alike and are treated alike, so data stays longer after either. A chunk or period beside a gap counts as nothing, since
it may be nearly empty. So do the empty chunks that an aggregator writes for the ten minutes before its start.

The first test of a leap failed, and the fault was the test's: its model gateway invented readings for the whole month of the gap.

## Size

The limit for readings counts sealed files only. Counting the log was the first plan. But a gateway that comes from 0.2 has a log as large as its limit,
and every period would have expired in the moment it was sealed.

## Commands

| Way | Why not |
|---|---|
| Strip the cells from old 200 ms chunks | 3 million files a year, each listed in every round of repair |
| Carry commands in the coarser chunks | Their age would be the minutes', or each chunk would need rewriting and repair would undo it |

They move into hourly chunks of their own as their windows expire. Those have the format of a chunk of minutes, so merging, repair between aggregators and the
scrub needed no change. The price is that old gaps are told by the minute.
