# The journal

One entry for each key decision: the problem, the options with their numbers, what failed, and the wrong guesses. An entry tells how things stood when it was written.
The [manual](../README.md#documents) describes the product as it is. [bugs/](bugs) has an entry for each bug, and [changed-tests/](changed-tests) a second reader's verdict on each test that was changed.

## The job and its speed

- [The job and its two numbers](the-job.md)
- [The baseline](baseline.md)
- [Making the gateway cheap](gateway-speed.md)
- [Halving the gateway's cost: a miss](gateway-cost.md)
- [Cells and columns in the gateway](gateway-columns.md)
- [One beat, and one sync for a pair](gateway-rhythm.md)
- [The cipher, and what a frame costs to open](cipher.md)
- [Transport](transport.md)
- [Priority separation](priority-separation.md)
- [A relay's fan-out](fan-out.md)
- [Fewer datagrams for direct devices](direct-devices.md)
- [Lists in place, and fewer repeats for direct devices](thrift.md)
- [A thread for votes](votes-thread.md)
- [What a relay costs with bundled devices](relay-cost.md)
- [Sending through AF_XDP](af-xdp.md)
- [The cost of relays, controllers, coordinators and aggregators](control-cost.md)
- [Members that rest](resting-members.md)
- [Any number of relays for a region](many-relays.md)
- [0.5 against 0.4](0.5-against-0.4.md)
- [The storm and half the fleet, with repeated acks and one budget](storm-and-half-fleet.md)
- [The storm and half the fleet, at the freeze](figures-at-the-freeze.md)
- [What still stands between 0.5 and its two aims](last-bottlenecks-of-0.5.md)
- [The figures of 0.5](figures-of-0.5.md)
- [What the fixes of 0.5.1 cost](cost-of-the-fixes.md)
- [A quicker build](build.md)
- [What the designs of 0.6 cost](cost-of-0.6.md)
- [Where the time goes, with 4 million devices](where-the-time-goes.md), and [on a real day](where-the-time-goes-on-a-real-day.md)
- [Drills that start old](aged-drills.md)
- [What age costs a gateway](sealing-by-groups.md)
- [The cipher for several keys at once](cipher-for-many-keys.md)
- [Prefetches that the processor drops](dropped-prefetches.md)
- [Halving the gateway again: a miss](gateway-trains.md)
- [Real loads before the work](loads-before-work.md)
- [Work beside the cipher's rounds](overlapping-the-cipher.md)
- [A gateway reads its own streams](fewer-wakings.md)
- [Bundles of 72 ms](longer-bundles.md)
- [Servers 1.5 times as cheap: a miss](servers-against-0.5.md)
- [Where an aggregator's time goes](aggregator-cost.md)
- [Fewer wakings, and the order of a step's copies](wakings-are-not-the-cost.md)
- [Leading a drift](leading-a-drift.md)
- [Relays and controllers wait for memory](cold-feeders.md)

## Devices

- [Protocol 3](protocol-3.md)
- [Taking turns to greet](greetings.md)
- [Bounding what devices send to relays](bounded-greetings.md)
- [Retries on a full link](full-link.md)
- [Attachment without events](attachment.md)
- [One new device among four million](roster.md)
- [Taking back a token or a key](keys-and-tokens.md)
- [Replacing the devices' keys](spare-keys.md)
- [A way through firewalls](tunnel.md)
- [When a lane turns to a tunnel](tunnel-lanes.md)
- [A NAT that remembers a dead path](dead-flows.md)
- [One agent for 2,000 inverters](agent-for-a-park.md)
- [OCPP chargers](ocpp.md)
- [What the agent claims](claims-of-the-agent.md)

## Saving readings

- [Two copies, counted once](replicated-log.md)
- [Keeping both readings of a slot](keep-both.md)
- [A folder names its format, and is held by its handle](folders-prove-what-they-are.md)
- [Files with other bounds](misfits.md)
- [One test for the removal of a gateway](one-test-for-a-removal.md)
- [The log on disk](segments.md)
- [How readings are encoded](column-encoding.md)
- [Sealed files, and whether to encode readings twice](sealed-files.md)
- [The catalogue, and history that stays where it was written](catalogue.md)
- [Totals in sealed blocks](sealed-totals.md)
- [Sealing without a holder](supplements.md)
- [Each pair seals by itself](sealing-by-pairs.md)
- [A year of catalogue](packed-catalogue.md)
- [Retention that a clock can't hurry](retention.md)
- [The archive](archive.md)
- [One committed folder for each node](committed-folders.md)
- [No count falls silently](no-count-falls.md)
- [A folder that went back, with no witness](unwitnessed-setback.md)
- [The aggregators keep memos too](aggregators-keep-memos.md)
- [Uploads that are retried, checksums, and keys that expire](archive-credentials.md)

## Windows and the API

- [Windows, their history, and the API](windows.md)
- [When is a published total complete?](completeness.md)
- [`final` means sealed and closed](closed-periods.md)
- [Which limits of restores and stored data are bugs](limits-of-stored-data.md)
- [A frequency that a minority can't move, and the other new sums](median-frequency.md)
- [Regions and their owners](region-owners.md)
- [A region and its own gateways](region-streams.md)
- [What a hundred servers cost before they serve anyone](hundred-servers.md)
- [Twenty million devices on 99 servers](twenty-million.md)
- [A command log that knows when it is whole](command-log.md)
- [Megawatts](megawatts.md)
- [One reserve](reserve.md)
- [One device's readings](device-pages.md)
- [Sharing the API](api-crowds.md)
- [Export](export.md)
- [The console](console.md)
- [The IEC 104 station](iec104.md)
- [The agent](agent.md)
- [Slow meters in every window](carried-readings.md)
- [Products, schedules, the stream of setpoints and energy](products.md)
- [One verdict on delivery](delivery.md)
- [How a file says what it may lack](caveats.md)
- [What lies between a client and the aggregators](between-client-and-aggregator.md)
- [Following every reading](following.md)
- [Open files: `export --final`, `--device` and `energy`](open-files.md)
- [What can still change](the-horizon.md)

## Control

- [The lease and the fence](lease-and-fence.md)
- [How long a lease lasts](lease-length.md)
- [What a lease demands of a controller](leases-by-region.md)
- [Dead and mute devices look alike](silent-devices.md)
- [A holder that is slow, not dead](delayed-holder.md)
- [Home sites](homes.md)
- [The frequency estimator and the digest interval](estimator.md)
- [An estimator over known meters](known-meters.md)
- [The panel, and votes with wrong dates](panel.md)
- [Any minority, and alarms](minorities.md)
- [The census](census.md)
- [Steering by the census and the baselines](feed-forward.md)
- [The last wrong orders](wrong-orders.md)
- [Steering: one account for the dispatch and the limits](steering.md)
- [Feeder limits](feeder-limits.md)
- [How far one device is believed](belief.md)
- [A quorum of the devices that can obey](quorum-of-the-counted.md)
- [Winning back the bounds of steering](restored-steering.md)
- [Joining a feeder's two sources by seat](join-by-seat.md)
- [Gateways read the relays' registers](gateways-read-registers.md)
- [Steering on the joined load](joined-steering.md)
- [Publishing a feeder's least and most load](feeders-at-risk.md)
- [The quorum is logged](logged-quorum.md)
- [Regions of slow meters](slow-regions.md)
- [Who is still there?](who-is-still-there.md)
- [Up and down are never added](up-and-down.md)

## Orders, time and restores

- [Orders that hold](orders.md)
- [A confirmed stop holds, and can always be given](stops.md)
- [One date and one judge](order-dates.md)
- [A tentative time ends nothing](undated-ends.md)
- [Switching the rules of the log](format-gate.md)
- [A voter that returns with a bad disk](disk-guard.md)
- [Whose disk is this, and is it a backup?](data-folders.md)
- [Gateways keep memos for a restore](restore-memos.md)
- [Four leads on orders, ruled out](leads-on-orders.md)
- [Cluster time](cluster-time.md)
- [A clock that NTP can't bend, and a time that follows NTP](steady-clock.md)
- [Rolling upgrades and reloads](rolling-upgrades.md)
- [The roster never goes back](roster-never-goes-back.md)
- [Previews of orders](previews.md)
- [The coordinator in three crates](coordinator-crates.md)
- [Names, invariants, and the end of running beside 0.5.0](names-and-invariants.md)
- [Cluster time has bounds](time-bounds.md)
- [After a restore, all is in doubt until evidence clears it](restore-in-doubt.md)

## Placement and overload

- [The kernel sheds replays](marked-repeats.md)
- [Floods without their mark](unmarked-floods.md)
- [Sockets in order](ordered-sockets.md)
- [Unheard seats are placed together](unheard-seats.md)
- [Refilling a second copy](refill.md)
- [Placement](placement.md)
- [Calm placement, and judging nodes by their work](calm-placement.md)
- [Moves that cost nothing, and the tail of the drain](moves.md)
- [Overload, slow disks, and how many copies](overload.md)
- [Acks go first](acks-first.md)
- [Acks that repeat](repeated-acks.md)
- [An ack for every second commit](rarer-acks.md)
- [Live readings in batches](live-batches.md)
- [Overload in the deterministic simulation](simulated-overload.md)
- [One budget, and placement by live load](one-budget.md)
- [A lane for backlogs, in place of a budget](backlog-lane.md)
- [Turns that follow the link](turns-that-follow-the-link.md)
- [The overload drills at a load of 70%](overload-at-70-percent.md)
- [Repair within the budget, and spare time that is real](paced-repair.md)
- [Taking a backlog only after a rest](rest-before-backlog.md)
- [Four fixed partners for each gateway](fixed-partners.md)
- [Waiting for the dead, and for the log](dead-neighbours.md)
- [One test for sparing a node](sparing-a-node.md)
- [Retries that get somewhere](retries-that-get-somewhere.md)
- [A move costs only what it must](cheaper-moves.md)
- [A minority without acks, and a return during congestion](minorities-and-congestion.md)
- [One budget for a gateway's side work](side-work-budget.md)
- [Cheaper takeovers](cheaper-takeovers.md)

## Scale

- [100 million devices, as cells](cells.md)
- [Drills on separate machines](machines.md)
- [Separate machines, at full size](machines-at-full-size.md)
- [Losing a site, on separate machines](sites-on-machines.md)
- [The slowest steps of 0.5](slowest-steps.md)
- [Figures of release 0.2 on separate machines](scale-0.2.md)
- [Separate machines, after the greetings were bounded](separate-machines-again.md)
- [Four million devices in three sites](four-million-in-three-sites.md)
- [The real day on separate machines](real-day-on-machines.md)
- [Containers](containers.md)

## Testing

- [An edge is no burst of work for the simulator](stamps.md)
- [A cheaper visit](simulator-visits.md)
- [The simulator in a heatwave](simulator-storm.md)
- [A drift's commands, taken as a series](series.md)
- [Devices that are overloaded, fast or unacked](late-devices.md)
- [What the simulator pays for a bundle](simulator-bundles.md)
- [Untidy links, real marks, and punctual hellos](untidy-links.md)
- [Fan-outs in columns, and what else the links cost](fan-outs-in-columns.md)
- [What a long backlog costs the simulator](long-backlogs.md)
- [How the simulator and the servers share one machine](dividing-the-cores.md)
- [The simulator](simulator.md)
- [One visit for a sample, its acks and its renewal](simulator-sweeps.md)
- [A cheaper edge, and why the whole fleet doesn't start](simulator-edges.md)
- [Simulating real meters, and timing the loop with them](meters.md)
- [Playing scenarios on real processes](drills.md)
- [Drills that can't hide a failure](honest-drills.md)
- [The judge and its record](judge.md)
- [Judging the wrong way](wrong-way.md)
- [Auditing from outside](audit.md)
- [Seeds, fuzzing and upgrades before 0.5](last-checks-of-0.5.md)
- [A review by reading](review.md)
- [Tests that fail by chance](flaky-tests.md)
- [Fault tests and judges that changed since 0.3.0](changed-tests.md)
- [Where the documents disagreed](contradictions.md), [a shorter manual](manual.md), and [a new reader's walk](a-new-readers-walk.md)
- [Stories: enrolments, restores and wrong folders under one oracle](stories.md)
- [The outside check of 0.6: power and answers](checks-of-0.6-power.md)
- [The outside check of 0.6: saved readings](checks-of-0.6-saved.md)
- [The outside check of the speed work](checks-of-the-speed-work.md), [a rehearsal of the final check](rehearsal-of-the-final-check.md), and [the final check of 0.6](final-check-of-0.6.md)
- [A gate that survives stalls](a-gate-that-survives-stalls.md): which cases CI plays
- [Three outside tests of 0.6.0](outside-tests-of-0.6.md)
- [Outside tests of the fixes after 0.6.0](tests-of-the-fixes-of-0.6.1.md)

## Bugs

- [Every bug](bugs.md), and [what became of those of 0.3](outcomes.md)
- [Leads that nobody has followed](leads.md), and [some that were ruled out](leads-ruled-out.md)
