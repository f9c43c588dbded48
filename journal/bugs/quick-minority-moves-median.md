# quick-minority-moves-median

**Fixed. Found by** a tester of the clients and connectors. A regression from the fix of [carried-frequency-hides-event](carried-frequency-hides-event.md).

**Shown.** A feeder has nine meters of 2 s that show 50 Hz, and three quick ones that show 49.5 Hz. Its windows are whole, and their median is 49.5 Hz.

**Cause.** The median is of new values only, as in 0.5.0. But there `partial` said that it was of a third of the meters, and carried readings have taken that mark away.

**Fix.** The median has a mark of its own, `median_partial`, in the API and the export. The station and the console doubt the frequency by it.

**Not possible.** One window can't tell three wrong meters from three that are the first to see an event. The finder's case demanded 50 Hz of any window that is not `partial`, and now accepts the new mark too.

**Test.** The case of this name, which is wrong on the build before.
