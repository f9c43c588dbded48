# cluster-file-limit-in-kw

Found by a tester of the clients, in 0.5.0.

**Wrong power.** The cluster file has `limit_w_per_device = 4`. `config check` and `init` exit 0.
Expected: a refusal without `--force`, as `default-limit --w-per-device 4` gives. Got: from the first start, batteries discharge to hold homes that want 20,000 W at about 0. 3 of 3 runs.

Breaks deployment.md: "`config check` names any mistake", and the aggregator's README, where a limit "under 40 W a device" needs force.

Cause: `Fleet::check` in `runtime/src/config/check.rs` refuses only 0. `mistakes` in `runtime/src/config/mistakes.rs` has none of the rules of `aggregator/src/http/plausible.rs`.

**Fix:** the API and the cluster file share their bounds, in `core/src/settings.rs`. They hold only for the first `init`, since later ones can't change the figure, and a cluster that runs must still open.

**Test:** the case `cluster-file-limit-in-kw`.
