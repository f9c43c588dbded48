# Changed tests of 0.6: the outside check

No check, limit or timing of `audit/outsider` has changed.

| Fault | Before | After | Why |
|---|---|---|---|
| `holder_away` with an empty or old disk, in `away`, `horizon` and `late-holder` | The gateway starts on the new folder while its partner stays away | The operator first makes `use-this-disk` | Under 0.6 that gateway waits for its partner. The plan still passed, but no longer had a gateway that serves without its readings. The file brings that state back |
| `away` | Four faults | A fifth: an empty disk without the file | The gateway must wait, and rejoin unasked once its partner is back |

The restores needed no new step: they lose no gateway's disk, and repeat no enrolment.

Two other tests have changed with the fixes:

| Test | Before | After | Why |
|---|---|---|---|
| The set-up of `late-gateway-has-other-roster` and `single-gateway-forges-roster` | The crash comes just after device 100's last reading | It comes 13 s later | The aggregators have then always saved the windows, so the export always asks the refused gateway. See [the bug](../bugs/refused-gateway-serves-export.md) |
| The scripted gateway of `coordinator/tests/machine` | An empty disk says that its readings end when the others' do | It says that it has none | A real one does, and the recovery now tells an empty disk from a folder of 0.5 by that |
