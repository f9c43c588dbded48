# restored-admin-blocks-stop

**Found by** a tester of keys and deployment, on 0.6.0.

**Showed:** `admin/` was lost after the roll of `rotate tokens`, and restored from the backup before. `init` and a second `rotate tokens` exited 0. The roll and `emergency-stop` exited 2, and 4 of 4 devices obeyed. With `links`, the first node to get its file was cut off, and `init` overwrote the keys in an intact `nodes/` unasked.

**Cause:** new token keys and link roots were drawn in the rotation, so the nodes had keys that no backup could make again. The guard against an old `admin/` knew only the master and command keys.

**Fix:** the next key follows from the present one and a seed in `admin/next-tokens` or `admin/next-links`, which is drawn one rotation ahead. So the last backup repeats the rotation. A folder of 0.6.0 has no seed until after its first rotation, which follows from the key alone. `init` and `rotate` refuse an `admin/` whose link or token keys differ from those in `nodes/`.

**Cost:** it takes two rotations to shut out somebody who has a copy of `admin/`. Orders are still refused between the restore and the repeated `rotate`. Two rotations without a backup can't be repeated.

**Weighed:**

- Deriving every key from the root key and a count, as for the command key. Any old backup would then make valid tokens for good.
- Letting the roll restart a node that refuses the operator's token. A roll from an old `admin/` would then bring ended tokens back, and it can't mend links.
- Keeping the seeds in `keys.toml`. Earlier releases refuse unknown fields there, and the way back needs the present `admin/`.

**Test:** the case of this name, and `the_last_backup_repeats_a_rotation_and_no_older_one_does`.
