# evidence-forgets-its-gaps

**Fixed.** Found by a new user's trial.

**Showed:** a controller died during an event. `report --products` and `export products` refused over 0.6 s of commands. With `--allow-missing`, neither file mentioned the gap.

**Fix:** [caveats](../caveats.md) are in every file, and each quarter has `unlogged_s`. The refusal stays, since a script may take exit 0 for whole.

**Test:** the case `evidence-forgets-its-gaps`.
