# viewer-reads-a-household

**Found by** a tester of the clients, in 0.5.0.

**Shown.** In a region with one battery, a viewer read its exact charge in `energy.up_wh`.

**Cause.** `Sight` blurred the windows, and the fields that a region gained later passed it by. So did shortfalls, clamped setpoints and what products are asked, each of which gives the exact reserve.

**Fix.** A region is blurred where it is made, in `Present::regions`. Energy is withheld, and the rest is rounded, in the schedule and the command log too. `viewer-fields.txt` lists every field that a viewer can get, and a test holds the OpenAPI document against it.

Rounding the energy would not do: the endurance is the energy over a known power, and rounding that too shows a small region as empty.

**Test.** The case of this name, which is wrong on 0.5.0. Also `api/viewers.rs`.

**Cost.** Graphs of energy and endurance need an analyst's token. The flag behind `EnduranceLow` stays.
