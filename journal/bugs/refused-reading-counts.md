# refused-reading-counts

**Open.** The manual listed it as a limit.

**Shows:** an owner saves a reading on its own disk, and dies before the ack. The next owner has a twin's reading for that slot, and refuses it. Once the first is back, the reading counts: one of three refused ones did.

**Cause:** a refusal is given without asking the former owner, and is not recorded. A returning log is merged whole, since any of it may have been acked.

**Test:** the case `refused-reading-counts`. The other way in, a refusal for age, has none.
