# mounted-disk-forms-no-cluster

**Found by** a tester of keys and deployment, on 0.6.0.

**Showed:** empty disks were mounted at the coordinators' data folders, as the manual allows. The first install said `started` of all 12 nodes and used up the permits. No cluster had formed after 40 s.

**Cause:** the script made `form-cluster` only if the folder didn't exist.

**Fix:** it does so if the folder is empty but for `lost+found`, and otherwise says what to do.

**Test:** the case of this name.
