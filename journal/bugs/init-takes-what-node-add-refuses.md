# init-takes-what-node-add-refuses

**Found by** a tester of the operator's tools.

**Showed:** `init` took nine coordinators, or a site of 70 bytes, and `node add` then refused. `config check` passed `api_names` that `init` refused.

**Fix:** the first two need `--force` for a new cluster. They are no errors, since the subcommands must still open a cluster that has them. Names that are not ASCII are an error in both.

**Test:** `what_a_later_step_would_refuse_is_refused_at_once`.
