# The rotation of link keys runs in its own process

`link_keys_rotate_node_by_node_and_the_old_ones_end` failed once with "Address already in use". The likely cause, not shown, is a child that another test had forked, which holds all sockets until its exec.
The test now has its own process and network, where nobody else can hold its ports. Its steps and assertions are the same.

**A second reader** has checked the diff: it demands all that it did.
