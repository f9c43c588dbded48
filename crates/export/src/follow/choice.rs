//! Which feeders or regions one follower takes. Those that are enrolled later are chosen by the same rule.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use anyhow::{Result, bail, ensure};
use nordlicht_api::client::Scope;
use nordlicht_core::Roster;
use nordlicht_wire::{FeederId, RegionId};

/// A feeder or a region, with the region that it is or lies in.
pub type Member = (u16, RegionId);

#[derive(Clone, Default, clap::Args)]
pub struct Choice {
    /// Only these regions, separated by commas
    #[arg(long, value_delimiter = ',', conflicts_with = "feeder")]
    region: Vec<RegionId>,
    /// Only these feeders, separated by commas
    #[arg(long, value_delimiter = ',')]
    feeder: Vec<FeederId>,
    /// Be follower K of N, which share the feeders, as in 2/4
    #[arg(long, value_name = "K/N")]
    share: Option<Share>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Share {
    number: u16,
    of: u16,
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers = text.split_once('/').and_then(|(number, of)| number.parse().ok().zip(of.parse().ok()));
        let share = numbers.map(|(number, of)| Self { number, of });
        share.filter(|it| (1..=it.of).contains(&it.number)).ok_or("write K/N with K from 1 to N, as in 2/4")
    }
}

impl Choice {
    pub fn check(&self, scope: Scope, roster: &Roster) -> Result<()> {
        ensure!(
            scope == Scope::Feeders || self.feeder.is_empty(),
            "--by region takes --region, not --feeder"
        );
        if let Some(feeder) = self.feeder.iter().find(|&&feeder| roster.roll(feeder).is_none()) {
            bail!("there is no feeder {feeder}: the cluster has {}, from 0 on", roster.feeders().len());
        }
        let is_empty = |region: &&RegionId| roster.feeders().iter().all(|roll| roll.region != **region);
        self.region.iter().find(is_empty).map_or(Ok(()), |region| bail!("no feeder is in region {region}"))
    }

    /// Whether it may have chosen a feeder that the roster lacks, and that was in one of these `regions`, if any are known.
    pub fn may_include(&self, feeder: FeederId, regions: &[RegionId]) -> bool {
        (self.region.is_empty() || regions.is_empty() || self.region.iter().any(|it| regions.contains(it)))
            && (self.feeder.is_empty() || self.feeder.contains(&feeder))
    }

    /// Sorted.
    pub fn members(&self, scope: Scope, roster: &Roster) -> Vec<Member> {
        let feeders = (0..=FeederId::MAX).zip(roster.feeders().iter().map(|roll| roll.region));
        let all =
            feeders.map(|(feeder, region)| (if scope == Scope::Regions { region } else { feeder }, region));
        let is_chosen = |(id, region): &Member| {
            (self.region.is_empty() || self.region.contains(region))
                && (self.feeder.is_empty() || self.feeder.contains(id))
        };
        // Feeders are only ever added at the end, so none changes its turn. A rule by number would give all of a
        // region's feeders to one follower where regions take turns at the numbers.
        let chosen = BTreeSet::from_iter(all.filter(is_chosen));
        let Share { number, of } = self.share.unwrap_or(Share { number: 1, of: 1 });
        let has_turn = |(turn, (id, _)): &(usize, Member)| match scope {
            Scope::Feeders => turn % usize::from(of) == usize::from(number - 1),
            Scope::Regions => id % of == number - 1,
        };
        chosen.into_iter().enumerate().filter(has_turn).map(|(_, member)| member).collect()
    }
}

/// The same for the same options in any order, since a cursor remembers it.
impl fmt::Display for Choice {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (option, ids) in [("--region", &self.region), ("--feeder", &self.feeder)] {
            let ids = Vec::from_iter(BTreeSet::from_iter(ids).into_iter().map(u16::to_string));
            if !ids.is_empty() {
                write!(formatter, " {option} {}", ids.join(","))?;
            }
        }
        self.share.map_or(Ok(()), |Share { number, of }| write!(formatter, " --share {number}/{of}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_take_each_feeder_once_and_evenly_and_keep_it_as_the_fleet_grows() {
        let members = |number, feeders| {
            let choice = Choice { region: vec![1], share: Some(Share { number, of: 4 }), feeder: Vec::new() };
            choice.members(Scope::Feeders, &Roster::numbered(&vec![1; feeders], 4))
        };
        let mut all = Vec::from_iter((1..=4).flat_map(|number| members(number, 48)));
        all.sort_unstable();
        assert_eq!(all, Vec::from_iter((1..48).step_by(4).map(|feeder| (feeder, 1))));
        assert!(
            (1..=4).all(|it| members(it, 48).len() == 3 && members(it, 100).starts_with(&members(it, 48)))
        );
    }

    #[test]
    fn a_share_is_counted_from_one() {
        assert_eq!("2/4".parse(), Ok(Share { number: 2, of: 4 }));
        assert!(
            ["0/4", "5/4", "1/0", "2", "", "/", "1/2/3", "-1/2"]
                .iter()
                .all(|it| it.parse::<Share>().is_err())
        );
    }
}
