# Rolling upgrades and reloads

Every upgrade up to 0.5 stopped all nodes. Links had no version that meant anything, nothing showed what a node ran, and SIGHUP killed a node.

## When may the next node stop?

The manual said: when the last is up, and every feeder has two copies. That is too early for a relay, which is up before it has its partner's listeners and claims, and for an aggregator, which is up before it has the history that it missed.

| Option | Against |
|---|---|
| A fixed pause | A guess, too short under load and too long for 99 nodes |
| Work out the loss of each node, as `site_losses` does for sites | 99 times that work in each status, for an answer that is the same for all of them once the cluster is whole |
| **Each node says whether it is still starting, and the aggregator lists what is not whole** | It refuses to spare a node that an unrelated fault leaves spare |

The last errs on the safe side. One trap: a node that has just been stopped looks well for a second, since its last report still counts. So `status --wait` goes only by reports from after its own start.

## Versions

Postcard is positional, so a changed field can decode as something else without an error. A self-describing encoding would cost every digest and commit. Instead the version is in the TLS handshake and in the datagrams' keys,
so that nodes of two versions can't misread each other, and a test compares the messages' schema with a recorded one.

A switch for "the upgrade is finished, write the new format" is not built, because there is no new format for it to gate, and it could not be tested. The release that brings one must add it, and speak link version 3 until it is set. 0.5 needs nothing for that:
it already refuses unknown settings and later formats.

## Reloads

Only link keys and the API's certificates are reloaded. They live in the runtime, and all else is built into a role's state at its start. When link keys change, every connection ends, or a stolen node's open one would outlast step 3.

An operator's own certificate is shown only to clients that ask for a name. At first it replaced the cluster's. The subcommands call addresses, so a certificate for `api.example.org` would have cut off every order.

## Sizing

`config check` passed three gateways for 4 million devices, and the example file was such a cluster. It now states each gateway's and relay's cores and bits after the worst site's loss, and warns beyond one core.
It can't know which devices have a concentrator, so it warns only by the cheaper kind, and states both. The example is now sized for a million devices.

## Host names for peers were not built

A node's address is part of its identity: the map holds it, and a node that speaks from another one isn't heard. That keeps a second copy of a machine out.

| Option | Why not |
|---|---|
| Names in the map, resolved by each node | A change in DNS would move a node without the coordinators' consent, and a failover would wait for a resolver |
| Names in the cluster file, resolved when it is read | Every subcommand reads that file, so the emergency stop would wait for DNS |
| Resolved once by `init` | Safe, but a changed address needs `node add` all the same. A template does as much |
