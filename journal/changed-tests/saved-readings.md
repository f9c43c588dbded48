# Tests of saved readings that had to change

| Test | It demanded | It demands now | Why |
|---|---|---|---|
| `a_cluster_formed_anew_by_mistake_leaves_all_that_a_rebuild_needs` | The second cluster writes no manifest, and a rebuild's first two files are the old cluster's | Each cluster is rebuilt with exactly its own files and roster, and `rebuild` doesn't choose | It passed over the third file, which was [the bug](../bugs/rebuild-takes-trials-roster.md) |
| The case `rebuild-takes-trials-roster` | Right readings, or a refusal | Right readings after the refusal too | Stricter |
