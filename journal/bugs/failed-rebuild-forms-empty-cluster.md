# A failed rebuild let the coordinators form an empty cluster

**Found by** a tester of the operator's tools.

**How it showed.** Every disk was lost, and `rebuild` failed on a full disk. Space was freed, and the nodes were started. They formed the cluster of the first day, with no emergency stop, and commanded every device, a revoked one too.
Without the failed run, they waited.

With `data_root`, the same code writes the file that the operator copies to the coordinators. Copies of 0 bytes formed an empty cluster too, and `status` had no mark.

**Promise.** deployment.md: "coordinators that lose their disks never begin an empty cluster by themselves". archive.md: a rebuilt cluster "starts with the emergency stop on".

**Cause.** `run` in `coordinator/src/rebuild.rs` creates or truncates `form-cluster`, and then writes it in place. A failure leaves it empty, and an empty file is the leave to form a new cluster. One coordinator's is enough.

**Fix.** The file is written under another name, synced and renamed. One that is not empty must be a whole founding.

**Wrong guesses.** That one empty copy beside two whole ones would do it. A leader that has the empty one refuses to found the cluster, and says why.

**Test.** The case `failed-rebuild-forms-empty-cluster`.
