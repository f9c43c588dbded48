# time-unsure-dropped-by-clients

**Fixed. Found by** a tester of the clients and connectors. 0.5.0 has it too.

**Shown.** The wall clocks are set back in a power cut, so `status` and the API mark the windows `time_unsure`. The console, `report` and `export readings` say nothing of it, and the IEC 104 station sends its time tags as valid. From reading, `export products` says nothing either.

**Promise.** `docs/known-issues.md` relies on that mark to tell of wrong dates. The console shows the status.

**Cause.** Of the clients, only `status` and `export windows` read the field.

**Fix.** The console raises an alarm, every export of windows, readings or products and the report warn, and the station marks its time tags as invalid.

**Test.** The case of this name, which is wrong on the build before.
