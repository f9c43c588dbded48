//! What the other nodes last said of themselves, and the replies made from it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use nordlicht_api::reply::{
    self, Aggregate, Dispatched, FeederPlacement, LoopTime, Placements, Region, Status,
};
use nordlicht_core::catalogue::Holdings;
use nordlicht_core::message::admin::{HeldLease, Overview};
use nordlicht_core::message::control::Load;
use nordlicht_core::message::member::{FeederReport, GatewayReport, Held, Report};
use nordlicht_core::message::recovery::ROSTER_IS_FOREIGN;
use nordlicht_core::settings::Dispatch;
use nordlicht_core::{Mono, NodeId, NodeState, Placement, Role};
use nordlicht_wire::{FeederId, RegionId, Window};

use crate::cluster::copies::Copies;
use crate::cluster::reports::FRESH;
use crate::live::delivery::Verdict;
use crate::live::region_view::Response;
use crate::query::view::View;

/// A coordinator sends its overview five times a second, so one is missing by then.
const LATE_WORD_US: u64 = 400_000;

impl View {
    pub fn report(&self, node: NodeId) -> Option<&Report> {
        let (heard, report) = self.cluster.reports.get(&node)?;
        (self.now.since(*heard) < FRESH).then_some(report)
    }

    pub(super) fn gateway_report(&self, node: NodeId) -> Option<&GatewayReport> {
        let (heard, report) = self.cluster.gateways.get(&node)?;
        report.gateway.as_ref().filter(|_| self.now.since(*heard) < FRESH)
    }

    pub(crate) fn overviews(&self) -> impl Iterator<Item = (NodeId, &Overview)> {
        self.cluster.fresh_overviews(self.now)
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.overviews().map(|(_, overview)| (overview.term, overview.leader)).max()?.1
    }

    /// Whether it may have missed an order. Without the coordinators' word, it goes by that of every controller.
    pub fn doubts_settings(&self) -> bool {
        let is_newer = |report: &Report| report.settings.version > self.map.settings.version;
        let mut controllers = self.map.with_role(Role::Controller).map(|(node, _)| self.report(node));
        !self.hears_coordinators()
            && (controllers.any(|report| report.is_none())
                || self.map.nodes.keys().filter_map(|node| self.report(*node)).any(is_newer))
    }

    /// Whether the word that it goes by is late for a request of that time, and yet it has no [doubt](Self::doubts_settings) to show.
    pub fn awaits_word_of_settings(&self, asked: Mono) -> bool {
        // An order succeeds once most of them have applied it, so it takes no leader to tell.
        let vouched = self.cluster.currency.voters.half(|voter| {
            let (_, overview) = self.cluster.overviews.get(&Role::Coordinator.node(voter))?;
            (overview.map_version <= self.map.version).then_some(overview.time)
        });
        let is_late = |word: &Mono| asked.0 >= word.0 + LATE_WORD_US;
        let mut controllers =
            self.map.with_role(Role::Controller).filter_map(|(it, _)| self.cluster.reports.get(&it));
        is_late(&self.bounds.no_later_than(vouched.unwrap_or_default().max(self.copies.current_at), self.now))
            && (self.hears_coordinators() || controllers.any(|(made, _)| is_late(made)))
            && !self.doubts_settings()
    }

    fn hears_coordinators(&self) -> bool {
        self.bounds.since(self.copies.current_at) <= FRESH
    }

    /// Every coordinator, with the leader first and the silent ones last.
    pub fn coordinators(&self) -> Vec<NodeId> {
        let mut all: Vec<_> = self.map.with_role(Role::Coordinator).map(|(node, _)| node).collect();
        let leader = self.leader();
        all.sort_by_key(|node| (self.overviews().all(|(heard, _)| heard != *node), Some(*node) != leader));
        all
    }

    pub(crate) fn lease(&self, region: RegionId) -> Option<&HeldLease> {
        let leases = self.overviews().flat_map(|(_, overview)| &overview.leases);
        leases.filter(|lease| lease.region == region).max_by_key(|lease| lease.epoch.0)
    }

    /// Without a `response`, no owner was in reach.
    pub fn region(&self, window: Aggregate, response: Option<Response>) -> Region {
        let (lease, unreachable) = (self.lease(window.id), response.is_none());
        let schedule = self.schedule(window.id, response.as_ref());
        let energy = response.as_ref().and_then(|it| self.energy(window.id, it));
        let (dispatch, verdict) = self.dispatch_in_force(window.id, response.as_ref()).unzip();
        let Response {
            epoch,
            command,
            commands_stale,
            not_following,
            disagreeing_feeders,
            limited_feeders,
            standing,
            marked_loads,
            ..
        } = response.unwrap_or_default();
        let settings = &self.map.settings;
        let armed = settings.regions.get(usize::from(window.id)).is_some_and(|region| region.armed)
            && !settings.emergency_stop;
        // A new holder's commands come sooner than the coordinators' word of it.
        let holder = |lease: &HeldLease| {
            command
                .as_ref()
                .filter(|it| it.epoch > lease.epoch.0)
                .map_or(lease.holder.index, |it| it.controller)
        };
        let command_frequency_hz = command.as_ref().and_then(|command| reply::shown(command.frequency_hz));
        let no_estimate =
            self.no_estimate(window.id).or(command.as_ref().map(|_| reply::NoEstimate::TooFewMeters));
        Region {
            no_estimate: no_estimate.filter(|_| command_frequency_hz.is_none()),
            oversized: self.oversized(window.id),
            window,
            epoch: lease.map_or(0, |lease| lease.epoch.0).max(epoch),
            controller: lease.map(holder),
            activation: command.as_ref().map(|command| command.activation),
            command_frequency_hz,
            basis: command.map(|command| command.basis),
            armed,
            not_following: armed && not_following,
            disagreeing_feeders,
            limited_feeders,
            capped_feeders: standing.capped,
            marked_loads,
            dispatch,
            dispatch_missed: verdict == Some(Some(Verdict::Missed)),
            dispatch_unconfirmed: verdict == Some(Some(Verdict::Unconfirmed)),
            schedule,
            energy,
            setpoint: self.setpoint(window.id),
            heard_coverage: self.reported(window.id).heard_coverage,
            heard_within_ms: Load::HEARD_MS,
            withheld_feeders: None,
            slow_devices: self.reported(window.id).slow_devices,
            held_devices: self.held(Some(window.id)).filter(|_| armed).map(|it| it.devices).sum(),
            aggregators: self.map.owners(window.id).serving.clone(),
            unreachable,
            commands_stale: commands_stale || unreachable,
            settings_stale: self.doubts_settings(),
        }
    }

    /// The feeders of a region, or of all, whose devices hold a stop that no arming or resume here outranks.
    pub(crate) fn held(&self, region: Option<RegionId>) -> impl Iterator<Item = Held> {
        let reports = self.map.with_role(Role::Relay).filter_map(|(relay, _)| self.report(relay));
        let mut feeders = BTreeMap::new();
        for held in reports.flat_map(|report| &report.reached.held) {
            let of = self
                .roster
                .roll(held.feeder)
                .map(|roll| roll.region)
                .filter(|of| region.is_none_or(|it| it == *of));
            if of.is_some_and(|of| held.stamp >= self.map.settings.switch(of).1) {
                // Both of its relays hear of the same devices.
                let both: &mut Held = feeders.entry(held.feeder).or_insert(*held);
                (both.devices, both.stamp) = (both.devices.max(held.devices), both.stamp.max(held.stamp));
            }
        }
        feeders.into_values()
    }

    pub(crate) fn setpoint(&self, region: RegionId) -> Option<reply::ManualSetpoint> {
        let manual =
            self.map.settings.regions.get(usize::from(region))?.manual.filter(|it| it.until > self.time)?;
        Some(reply::ManualSetpoint {
            activation: reply::activation(manual.activation),
            until: manual.until.ms(),
        })
    }

    pub(crate) fn dispatch(&self, region: RegionId) -> Option<Dispatched> {
        let dispatch = self.map.settings.regions.get(usize::from(region))?.dispatch?;
        let Dispatch { power_w, from, until, ramp_s, .. } = dispatch;
        dispatch.asked_w(self.time).map(|_| Dispatched {
            power_w,
            from: from.ms(),
            until: until.ms(),
            ramp_s,
            streamed: dispatch.is_streamed(),
            test: dispatch.trial,
            clamped_to_w: None,
            asked_w: None,
        })
    }

    pub fn nodes(&self) -> Vec<reply::Node> {
        let leader = self.leader();
        let leases: Vec<_> = (0..self.region_count()).filter_map(|region| self.lease(region)).collect();
        let (mut owned, mut carried) = (Vec::new(), Vec::new());
        let count = |counts: &mut Vec<u32>, index: u16| {
            counts.resize(counts.len().max(usize::from(index) + 1), 0);
            counts[usize::from(index)] += 1;
        };
        for &Placement { owner, relays: [first, second], .. } in &self.map.placements {
            count(&mut owned, owner);
            count(&mut carried, first);
            if second != first {
                count(&mut carried, second);
            }
        }
        let nodes = self.map.nodes.iter().map(|(&node, info)| {
            let (counters, mut gauges) =
                self.report(node).map(|it| (it.counters.clone(), it.gauges.clone())).unwrap_or_default();
            if let Some(Report { roster: Some(roster), settings, .. }) = self.report(node) {
                let versions = [("roster_version", roster.version), ("settings_version", settings.version)];
                gauges.extend(versions.map(|(name, version)| (name.to_owned(), version as f64)));
            }
            if node.role == Role::Relay && !gauges.is_empty() {
                let is_deaf = self.cluster.relays.is_deaf(self.now, node.index);
                gauges.insert("relay_deaf".to_owned(), u8::from(is_deaf).into());
            }
            let heard = self.cluster.reports.get(&node).map(|(at, _)| self.now.since(*at));
            let feeders = match node.role {
                Role::Gateway => owned.get(usize::from(node.index)),
                Role::Relay => carried.get(usize::from(node.index)),
                _ => None,
            };
            let has_history = |region: &RegionId| {
                let owners = self.map.owners(*region);
                let mut all = owners.receivers().chain(owners.leaving.iter().copied());
                all.any(|it| Role::Aggregator.node(it) == node)
            };
            reply::Node {
                role: node.role,
                id: node.index,
                pid: self.report(node).and_then(|it| it.pid),
                version: self.report(node).map(|it| it.version.map(|part| part.to_string()).join(".")),
                // Without a leader the map stands still.
                state: if leader.is_none() && self.report(node).is_none() {
                    NodeState::Down
                } else {
                    info.state
                },
                waits: self.cluster.wait(self.now, node).map(|wait| wait.advice(node.role)),
                site: info.site.clone(),
                peer: info.peer,
                public: info.public,
                heard_ms_ago: heard.map(|age| age.as_millis() as u64),
                leader: leader == Some(node),
                regions: leases
                    .iter()
                    .filter(|lease| lease.holder == node)
                    .map(|lease| lease.region)
                    .collect(),
                history_of: (0..self.region_count()).filter(has_history).collect(),
                feeders: feeders.copied().unwrap_or(0),
                counters,
                gauges,
            }
        });
        nodes.collect()
    }

    /// `read_from` is for `windows`, or else for all time.
    pub fn placements(&self, copies: &Copies, windows: Option<Range<Window>>) -> Placements {
        let all = (0..=FeederId::MAX).take(self.map.placements.len());
        let may_lack_any =
            windows.as_ref().is_some_and(|it| copies.may_have_left(it) || copies.awaits_comparison(it));
        let lack = windows.as_ref().map(|asked| copies.lack_in(asked));
        let lacks = |it: &FeederId| lack.as_ref().is_some_and(|lack| lack(*it).is_some());
        let lacking = all.filter(|it| may_lack_any || lacks(it)).collect();
        let miscounts =
            windows.iter().zip(copies.catalogue()).flat_map(|(asked, it)| it.recalled.miscounts(asked));
        let undone_regions = Vec::from_iter(BTreeSet::from_iter(miscounts.flat_map(|it| it.regions.clone())));
        let within = windows.clone().zip(copies.catalogue()).map(|(windows, it)| Holdings::new(it, &windows));
        let (holdings, one_copy) = (within.as_ref().or(copies.holdings()), copies.one_copy());
        let mut said = vec![FeederReport::default(); self.map.placements.len()];
        for (gateway, (_, report)) in
            self.cluster.gateways.iter().filter(|(_, (at, _))| self.now.since(*at) < FRESH)
        {
            for entry in report.gateway.iter().flat_map(|it| &it.owned) {
                let placement = self.map.placement(entry.feeder);
                if placement.is_some_and(|now| now.owner == gateway.index && now.epoch == entry.epoch) {
                    said[usize::from(entry.feeder)] = *entry;
                }
            }
        }
        // Thousands of feeders share a few pairs.
        let mut covers = HashMap::new();
        let mut read_from = |feeder, &Placement { owner, copy, .. }| {
            let sets = Vec::from_iter(holdings.iter().flat_map(|it| it.sets_of(feeder)));
            let cover = || copies.read_from(feeder, holdings.iter().flat_map(|it| it.sets_of(feeder)));
            covers.entry((owner, copy, copies.is_agreed(feeder), sets)).or_insert_with(cover).clone()
        };
        let rolls = self.roster.feeders();
        let feeders = (0..=FeederId::MAX).zip(&self.map.placements).zip(rolls.iter().zip(said));
        let feeders = feeders.map(|((feeder, placement), (roll, said))| {
            let enrolled = self.roster.feeders()[usize::from(feeder)].enrolled(self.current);
            FeederPlacement {
                feeder,
                region: roll.region,
                enrolled,
                limit_w: self.map.settings.feeder_limit_w(feeder, enrolled),
                owner: placement.owner,
                copy: placement.copy,
                relays: placement.relays,
                two_copies: !one_copy.contains(&feeder),
                read_from: read_from(feeder, placement),
                offered_per_s: said.offered_per_s,
                accepted_per_s: said.accepted_per_s,
            }
        });
        Placements { map_version: self.map.version, feeders: feeders.collect(), lacking, undone_regions }
    }

    pub fn loop_time(&self) -> Option<LoopTime> {
        let worst_ms = |gauge| {
            let all = self.map.nodes.keys().filter_map(|node| self.report(*node)?.gauges.get(gauge));
            all.map(|seconds| seconds * 1000.0).reduce(f64::max)
        };
        let (sense_ms, command_ms) = (worst_ms("loop_sense_seconds")?, worst_ms("loop_command_seconds")?);
        let (fan_out_ms, downlink_ms) =
            (worst_ms("loop_fan_out_seconds")?, worst_ms("loop_downlink_seconds")?);
        let total_ms = sense_ms + command_ms + fan_out_ms + downlink_ms;
        Some(LoopTime { total_ms, sense_ms, command_ms, fan_out_ms, downlink_ms })
    }

    pub fn status(&self, copies: &Copies, api: String, regions: Vec<Region>) -> Status {
        let roster_lost_until = copies.catalogue().and_then(|it| it.roster_lost_until());
        // A restore's doubt lasts to the end of its undone time. One that ends before all of those is the rebuild's.
        let is_of_rebuild = copies.catalogue().zip(roster_lost_until).is_some_and(|(catalogue, until)| {
            let mut restores = catalogue.undone().iter().filter(|it| it.start >= catalogue.founded.window());
            catalogue.inherited.is_some() && restores.all(|it| until < it.end)
        });
        let is_restore_unsure = self.map.settings.restored_to.is_some()
            && copies.catalogue().is_some_and(|it| it.may_have_lost_roster());
        Status {
            cannot_spare: self.cannot_spare(copies, &regions),
            api,
            nodes: self.nodes(),
            regions,
            one_copy: Vec::from_iter(copies.one_copy()),
            uncompared: copies.uncompared(),
            no_copy: Vec::from_iter(copies.no_copy()),
            one_copy_bytes: copies.one_copy_bytes(),
            site_losses: self.site_losses(copies),
            emergency_stop: self.map.settings.emergency_stop,
            settings_stale: self.doubts_settings(),
            restored_to: self.map.settings.restored_to.map(|time| time.ms()),
            roster_recovery: copies.catalogue().filter(|it| it.awaits_roster()).map(|_| {
                // The leader acts, and may not hear a node that the others do.
                let advice = &self.recovery_advice;
                let advice = self.leader().and_then(|it| advice.get(&it)).or(advice.values().next());
                advice.cloned().flatten().unwrap_or_else(|| "the gateways are handing it back".to_owned())
            }),
            roster_lost: roster_lost_until.is_some() && !is_of_rebuild,
            roster_unsure: is_of_rebuild || is_restore_unsure,
            roster_doubted_until: roster_lost_until
                .filter(|it| *it != Window::NEVER && !(is_of_rebuild && is_restore_unsure))
                .map(Window::start_ms),
            foreign_rosters: Vec::from_iter(
                self.map
                    .nodes
                    .keys()
                    .filter(|it| {
                        self.report(**it)
                            .is_some_and(|report| report.gauges.get(ROSTER_IS_FOREIGN) == Some(&1.0))
                    })
                    .map(ToString::to_string),
            ),
            map_version: self.map.version,
            losses: copies.losses(),
            loop_time: self.loop_time(),
            key_change: self.key_change(),
        }
    }
}
