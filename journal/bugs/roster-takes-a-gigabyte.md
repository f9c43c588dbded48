# roster-takes-a-gigabyte

**Found by** an outside test of 0.6.0.

**Showed:** Two viewers asked for `/v1/roster` with 4 million scattered ids, and read nothing. The aggregator grew by over 900 MiB, and held that.

**Cause:** The whole reply was encoded first, and charged as at most 85 MiB.

**Fix:** It is encoded in pieces of about 128 kB, each once the last has left. The bytes are the same.

**Cost:** A large roster has no `Content-Length`, and a client that takes 10 s over a piece loses its connection.

**Test:** the case `roster-takes-a-gigabyte`.
