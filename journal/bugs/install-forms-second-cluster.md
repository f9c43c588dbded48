# install-forms-second-cluster

**Found by** a tester of the operator's tools.

**Showed:** after the loss of all machines, `deploy/machines install` with the saved `admin/` formed an empty cluster. A feeder that was limited to 10 kW drew 45 kW.

**Cause:** the script formed a cluster unless it found a mark of an earlier install. A backup that was taken after `init`, as the manual says, has no such mark.

**Fix:** the logic is turned round, so that a missing file is the safe case. The first `init` leaves a permit, and the install uses it up. So do `status` and `rebuild`, for clusters that were installed with other tools.
The permit is outside `admin/`, and names its folder's inode and time of birth, so a copy of the whole folder has none that counts.

**What failed:** leaving the permit only under `data_root`. An operator may add that key with the second `init`.

**Not chosen:** a flag. It would break the documented first install, and it would stay in the very playbook that is run again after a disaster.

**Tests:** the runtime's `install.rs`, which runs the script.

**Cost:** who moves the folder to another machine between `init` and the first install makes the `form-cluster` files by hand. The script says so.

**Left:** a snapshot of the operator's whole disk, from between `init` and the first install, has a permit that counts.
