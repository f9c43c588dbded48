# rotate-resolves-hosts-again

**Found by** a tester of keys and deployment, on 0.6.0.

**Showed:** a host name had got another address. `rotate links` exited 0, and gateway:1's `peer` went from 127.0.2.2 to 127.0.9.9 without a word. A drafted `readings_age_s` reached the nodes' configs likewise.

**Cause:** `rotate` wrote every config from the edited cluster file, as `init` does, but named no change.

**Fix:** it writes them from the file that `init` last ran on, and is refused while the other has an edit.

**Cost:** whoever left an edit to `rotate` must run `init` first.

**Weighed:** only a warning of the edit. An operator who has just deleted a stolen node from the file would then hand that node the new keys.

**Test:** the case of this name, and `a_rotation_takes_up_no_edit_and_no_archive_key`.
