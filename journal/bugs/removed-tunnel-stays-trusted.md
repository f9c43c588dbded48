# removed-tunnel-stays-trusted

**Open.** The threat model listed it.

**Shows:** a tunnel is taken out of the cluster file, and its old files are run at another tunnel's address. An agent whose keys were printed afterwards used it. It can drop and delay that device's traffic.

**Cause:** devices ask every tunnel for the same name under one authority, and `rotate` has no step for that.

**Test:** the case `removed-tunnel-stays-trusted`. If the fix is a new rotation, the case must take that step.
