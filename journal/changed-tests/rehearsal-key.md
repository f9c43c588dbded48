# A rehearsal's `init` may ask for the gateways' key

The case `rehearsed-restore-keeps-gateway-key` needed `init` to succeed without that key. It could then pass only if `init` gave gateways the other key unasked, which in plain use may delete the archive.
The case now does what a refusal asks for, and judges the archive as before. A build that doesn't refuse still fails it.
