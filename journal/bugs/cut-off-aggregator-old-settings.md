# `/v1/settings` said that a running fleet was stopped

**Found by** a tester of the clients. An aggregator that heard every node but the coordinators served its old settings, in `/metrics` too.

**Cause.** Nothing checked the age of its map.

**Fix.** It needs the word of most coordinators from the last 2 s, or else of every controller, with no node reporting newer settings (`View::doubts_settings`). Without that, `/v1/settings` answers 503,
`/v1/status` and regions have `settings_stale`, and the metrics of the stop and the arming are left out. Subcommands and the console turn to another aggregator.

**Tests.** `settings_are_doubted_without_the_word_of_the_coordinators_or_of_every_controller`, and the tester's case, which failed before.

**Cost.** While most coordinators and a controller are down, no aggregator gives the settings.
