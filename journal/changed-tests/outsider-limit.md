# The outside check forces its feeder limit

`audit/outsider` sets 2 MW for each device, so that no limit binds. `init` now [asks for force](../bugs/cluster-file-limit-in-kw.md) for that, as the API does. The check gives it, and its workload and verdicts are the same.
