# Containers

## The problem

A trial called Kubernetes impossible as shipped. Scripts that imitated a container showed that the product assumed a whole machine.

| Found | Cause | Now |
|---|---|---|
| Mounted secrets were refused with "run chmod 600" | Group access was allowed only for group 0 | A file of root's on a read-only mount may have any group. Allowing every group of the process would have passed `root:users 0640` on an ordinary disk |
| A schedule's zone was unknown | No tzdata in a small image | The zones are built in. The machine's own go first, so they can be updated without a release |
| Tunnel, concentrator and station ignored SIGTERM | Process 1 gets only signals that it handles | As process 1, they exit with 143 |
| An aggregator aborted at the limit on threads | Tokio starts its pool on demand, and panics if it has no thread | All 15 threads start with the server, and stay. A reload reports that it can't start its own |
| A gateway with a plain-HTTP archive needed certificate authorities | See [archive-credentials.md](archive-credentials.md) | |
| Nothing told of a capped UDP buffer | A container can't raise `rmem_max` | The alert `BufferCapped` |
| `/metrics` could outlast a scrape of 2 s, and lose every series | It waited for silent owners, and then for a window | It gives up on the regions 150 ms before the timeout that Prometheus sends |
| A roll could not replace an untrusted API certificate before systemd 260 | A reload keeps the old credentials | `deploy/machines` restarts that aggregator. The stand-in for systemd no longer reloads |

The first case for `/metrics` paused both owners and allowed 1.5 s. The old code passed it too, since it finds them silent after 0.6 s. The case now
gives a scrape 0.2 s, and judges by the series that come. The overrun of a scrape of 2 s was read from the code, and never seen.

A gateway whose disk fails to mount still doesn't start under systemd. The manual says so, and the pods do likewise for a missing folder.

## Host names

| Option | Verdict |
|---|---|
| Resolve at each start, and let the map follow | Pods could then use the pod network. But the map refuses a node at another address on purpose: that fences a replaced machine, and the address tells which gateways share one. It needs a new argument for safety, and was not built |
| A Service with a fixed address for each node | Nodes check where a peer speaks from, and that would be the pod's address |
| **Resolve in `init`, and use the host's network** | Built. No running node depends on DNS. A node keeps its machine, which its disk and its UDP traffic want anyway |

## The health check

A check that asked for a map or for coordinators would have Kubernetes restart every relay while the coordinators are away. So it
says only that the main loop turns. The loop stores one flag, and reads no clock. The checker counts its own looks, so a pause of the
whole process is not taken for a hang. The option is added to nine subcommands in `main.rs`, in one place.

A hang of another thread, such as a relay's senders, passes the check.

## The image

An OCI archive is four small JSON files and a tar, so the script needs no builder. `crane validate` passes it.
The case `cluster-runs-in-containers` joins the four scripts, since they share one cluster.
