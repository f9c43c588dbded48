# idle-callers-lock-out-control-room

Found by an outside test of 0.6.0.

**Showed:** one address without a certificate held 1,000 silent connections to the station. The control room's STARTDT took 29 s, against 0.01 s in calm.

**Cause:** the station stopped accepting while 256 handshakes were open, and gave each 10 s. By reading, silent callers could fill the tunnel's 20,000 places too.

**Fix:** [One listener](../../crates/runtime/src/listener.rs) serves the station, `--health` and the tunnel. It always accepts, and when it is full, the address with the most callers that have yet to show who they are loses its oldest.
A tunnel's caller has shown that once a server has answered it. The tunnel has not been tried at its 20,000.

**Left:** a flood from the control room's own address, or from 256 others, can still displace its handshake if it is quicker than that.

**Test:** `audit/cases/guards/idle_callers_lock_out_control_room.py`.
