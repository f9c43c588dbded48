# A limit that was given during a frequency event

`orders_reach_the_commands_survive_failover_and_enter_the_audit_log` failed now and then on a busy machine: its limit of 5 kW was refused as a likely mistake.

The simulated grid's first event takes that feeder from 13 kW to over 50 kW for four seconds, in 0.5.0 too. A limit of under a tenth of the load rightly needs force, and a slow run gave it just then.

The test now forces the limit. It still demands that the order is taken and audited. `implausible_orders_need_force` tests the refusal.
