# busy-poll-drops-order

**Fixed. Found by** a tester of the clients and connectors. 0.5.0 has it too.

**Shown.** An inverter takes 0.1 s for a request, and answers one poll of its meter with "busy". It is then off its order for 10.6 s, at the default `delay_ms`.

**Promise.** `docs/integrate/agent.md` releases an appliance only once its meter is silent for 2.5 s. This one would have answered 0.2 s later.

**Cause.** `Inverter::serve` ends at any error of `poll`, even a `Passing` one. The pause of 1 s and a new scan take over 2.5 s, so the baseline is dropped, and takes three times `delay_ms` to learn again.

**Fix.** A busy answer is a poll without news. Only after 2.5 s of them does the agent connect anew, since another inverter may answer afterwards.

**Test.** The case of this name, which is wrong on the build before.
