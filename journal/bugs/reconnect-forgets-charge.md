# reconnect-forgets-charge

**Fixed. Found by** a tester of the clients and connectors. 0.5.0 has it too.

**Shown.** A battery sends its power over MQTT every second, and its charge rarely. The agent is held up for 1.5 s, and connects anew. It then takes no reading and offers nothing until the next charge comes, although the last is seconds old.

**Promise.** `docs/integrate/agent.md`: a reading needs "a charge under 2 minutes old".

**Cause.** `mqtt::serve` makes a new `Gathered` for each connection.

**Fix.** What has been gathered outlives the connection. Each value still ends at its age.

**Test.** The case of this name, which is wrong on the build before.
