# lost-commands-keep-lease

**Found by** a tester of the core. A controller's packets of over 200 bytes were lost. It kept its lease, and its region reverted beside a sound standby.

**Cause:** it judged its links to the relays by probes, which are far shorter than commands.

**Fix:** two probes of every three are padded to the length of its last commands. A link that loses those flaps, so a rival outdoes the holder. Relays of 0.5.0 pass over the padding.

**Weighed:** padding all probes, or to a full datagram, would end all control on a network that loses only what is longer than most commands. Receipts for commands say nothing once the lease is gone, so the region would come back every 3 s.

**Cost:** about 70 kbit/s from a controller to each of its relays, and 320 while commands are full of limits.

**Test:** the case `lost-commands-keep-lease`. Without the fix, devices were on their default for 8.3 s of 10.
