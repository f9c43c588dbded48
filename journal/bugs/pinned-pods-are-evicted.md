# pinned-pods-are-evicted

**Found by** a model's reading of 0.6.0 against what it relies on.

**Shown.** Nothing was run. By the manuals of Kubernetes and containerd, a pod was evicted after 300 s of a split or on a filling disk, never saw a late mount, and resolved no Service, and the image lacked its name after an import.

**Cause.** The objects left tolerations, priority, `mountPropagation` and `dnsPolicy` at their defaults, and the image had only a version as its name.

**Fix.** They are set. With plain mounts, a slave bind saw a late disk and a private one didn't. No Kubernetes has been run, so the case checks only the fields.

**Test.** The case of this name.

**Cost.** The namespace must allow the priority `system-node-critical`.
