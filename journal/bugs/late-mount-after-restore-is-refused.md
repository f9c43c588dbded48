# late-mount-after-restore-is-refused

**Open. Found by** the [outside checks of 0.6](../checks-of-0.6-saved.md).

**Shows:** both gateways move to new disks after a backup, and their old folders stay under the mounts. Devices are enrolled and revoked. At the restore the disks are not mounted, so the gateways start on the folders that the backup names.
The recovery ends with those folders' roster, and the revocation is undone without a word. When the disks are mounted, the first gateway to move is refused, since its roster has enrolments that the cluster lacks.
With two gateways, acks then stop until the operator acts. 1,457 of 2,972 acked readings were in no export, which was refused without `--allow-missing`.

**Cause:** a restore [undoes the commits of folders](restore-undoes-folder-commit.md), and a recovery ends once. A later roster is refused even if it extends the cluster's.

**Done so far:** `status` told the operator to start that gateway on an empty folder, though its folder had the last copies. It now says to set the folder aside. The manual says to mount the disks first.

**Way out:** let the operator reopen the recovery while the cluster's roster is a prefix of the late one. It can't reopen unasked, since one stolen gateway could then stop all acks.

**Test:** the case of this name.
