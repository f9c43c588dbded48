# socket-reader-loses-lines

**Found by** an outside test of 0.6.0.

**Showed:** Standard output was a socket pair, and the reader died with lines unread. The follower said that nothing was lost, but 190 of 208 readings reached nobody.

**Cause:** The follower waited for its reader only if the output was a FIFO.

**Fix:** It also waits until a Unix stream socket's queue is empty. A reader that dies empties the queue too, but the kernel sets the socket's error first, so that is read afterwards. Other sockets are refused at the start: TCP's queue only tells what the other kernel has.

**Cost:** A follower that wrote straight to a TCP socket now needs a pipe in between.

**Test:** the case `socket-reader-loses-lines`.
