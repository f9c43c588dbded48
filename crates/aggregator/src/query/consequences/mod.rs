//! What differs between the settings before an order and after it, in sentences. Nothing here knows any order's rules.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_api::reply::{OrderInForce, OrderKind, SuspendedBy};
use nordlicht_api::request::Commitment;
use nordlicht_api::{moment, schedule};
use nordlicht_core::products::{Capacity, Product, Quarter};
use nordlicht_core::{ClusterTime, Roster, Settings};
use nordlicht_wire::RegionId;

use super::in_force::{self, megawatts};

/// With more feeders than this in one sentence, their limits are counted instead of named.
const NAMED_LIMITS: usize = 6;

/// What happens to one order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fate {
    Ends,
    /// It may be suspended from its start.
    Begins(Option<SuspendedBy>),
    StartsAgain,
    IsSuspended,
    StaysSuspended(SuspendedBy),
}

/// The settings on both sides of an order.
pub struct Change<'a> {
    pub before: &'a Settings,
    pub after: &'a Settings,
    pub roster: &'a Roster,
    pub time: ClusterTime,
    /// Of the regions for which it is known now.
    pub capacities: &'a BTreeMap<RegionId, Capacity>,
}

impl Change<'_> {
    /// The orders that end come first.
    pub fn in_words(&self) -> Vec<String> {
        let (mut sentences, mut groups) = (self.of_sales(), BTreeMap::<_, Vec<_>>::new());
        for (fate, order) in self.fates() {
            // Regions share a sentence if their orders are equal, and feeders always do.
            let terms = order.feeder.is_none().then(|| (self.value(fate, &order), order.until));
            groups.entry((fate, order.kind, terms)).or_default().push(order);
        }
        for ((fate, kind, terms), orders) in groups {
            let what = match terms {
                Some((value, until)) => self.name(kind, &value, &orders) + &self.length(fate, until),
                None => name_limits(&orders),
            };
            sentences.push((fate, sentence(fate, &what)));
        }
        sentences.sort_by_key(|(fate, _)| *fate);
        let moves =
            (0..self.after.regions.len() as RegionId).filter_map(|region| self.of_moved_power(region));
        sentences.into_iter().map(|(_, sentence)| sentence).chain(moves).chain(self.of_batches()).collect()
    }

    /// What a region's dispatch or stream is clamped to at that time, or else its own watts. None if that is unknown.
    fn power_w(&self, settings: &Settings, region: RegionId, time: ClusterTime) -> Option<i64> {
        let dispatch = settings.regions[usize::from(region)].dispatch?;
        let capacity = self.capacities.get(&region);
        match dispatch.limit(&capacity.copied().unwrap_or_default(), settings.schedules.at(region, time)) {
            Some(limit) => capacity.map(|_| limit.clamp(dispatch.power_w)),
            None => Some(dispatch.power_w),
        }
    }

    /// The first change in the power of a dispatch or a stream that itself stays as it is.
    fn of_moved_power(&self, region: RegionId) -> Option<String> {
        let [old, new] = [self.before, self.after].map(|it| it.regions[usize::from(region)].dispatch);
        let dispatch = old.filter(|it| old == new && it.trial.is_none() && self.time < it.until)?;
        let (kind, value) = in_force::describe(dispatch);
        let what = format!("the {} of {value} in region {region}", kind.noun());
        let starts =
            (Quarter::of(self.time).0..).map(|it| ClusterTime(1000 * Quarter(it).start_ms()).max(self.time));
        starts.take_while(|start| *start < dispatch.until).find_map(|start| {
            let sold = [self.before, self.after].map(|it| it.schedules.at(region, start));
            let when = if start == self.time {
                "at once".to_owned()
            } else {
                format!("at {} UTC", date(start.ms()))
            };
            match [self.before, self.after].map(|it| self.power_w(it, region, start)) {
                [Some(old_w), Some(new_w)] => (old_w != new_w).then(|| {
                    format!("Moves {what} from {} to {}, {when}.", megawatts(old_w), megawatts(new_w))
                }),
                _ => (sold[0] != sold[1])
                    .then(|| format!("May move {what}, {when}. The reserve is unknown now.")),
            }
        })
    }

    fn of_batches(&self) -> Option<String> {
        let regions = (0..).zip(self.before.regions.iter().zip(&self.after.regions));
        let changed =
            Vec::from_iter(regions.filter(|(_, (old, new))| old.batches != new.batches).map(|(id, _)| id));
        let are_on = self.after.regions[usize::from(*changed.first()?)].batches;
        let what =
            format!("batches of readings in {}, which delay windows by 0.8 s", numbered("region", &changed));
        Some(sentence(if are_on { Fate::Begins(None) } else { Fate::Ends }, &what))
    }

    fn fates(&self) -> Vec<(Fate, OrderInForce)> {
        let [mut before, after] = [self.before, self.after].map(|settings| {
            let orders = in_force::orders(settings, self.roster, self.time).into_iter();
            BTreeMap::from_iter(orders.map(|order| ((order.kind, order.region, order.feeder), order)))
        });
        let mut fates = Vec::new();
        for (key, new) in after {
            let is_same = |old: &OrderInForce| (&old.value, old.until) == (&new.value, new.until);
            let Some(old) = before.get(&key).filter(|old| is_same(old)).map(|old| old.suspended_by) else {
                fates.push((Fate::Begins(new.suspended_by), new));
                continue;
            };
            before.remove(&key);
            match (old, new.suspended_by) {
                (Some(_), None) => fates.push((Fate::StartsAgain, new)),
                (None, Some(_)) => fates.push((Fate::IsSuspended, new)),
                (Some(old), Some(cause)) if old != cause => fates.push((Fate::StaysSuspended(cause), new)),
                _ => {}
            }
        }
        fates.extend(before.into_values().map(|old| (Fate::Ends, old)));
        // A schedule begins and ends by its sales, which have sentences of their own.
        fates.retain(|(fate, it)| {
            it.kind != OrderKind::Schedule || !matches!(fate, Fate::Ends | Fate::Begins(_))
        });
        fates
    }

    fn value(&self, fate: Fate, order: &OrderInForce) -> String {
        let is_power = matches!(order.kind, OrderKind::Dispatch | OrderKind::Stream);
        let clamped_w = |region: RegionId| {
            let asked_w = self.before.regions[usize::from(region)].dispatch?.power_w;
            self.power_w(self.before, region, self.time).filter(|watts| *watts != asked_w)
        };
        match (fate, order.region.and_then(clamped_w)) {
            (Fate::Ends | Fate::IsSuspended, Some(watts)) if is_power => {
                format!("{}, clamped to {}", order.value, megawatts(watts))
            }
            // While an order is suspended, nothing says what it will be clamped to.
            (Fate::StartsAgain, _) if order.kind == OrderKind::Stream => format!("at most {}", order.value),
            _ => order.value.clone(),
        }
    }

    fn name(&self, kind: OrderKind, value: &str, orders: &[OrderInForce]) -> String {
        let regions = Vec::from_iter(orders.iter().filter_map(|order| order.region));
        let mut name = format!("the {}", kind.noun());
        if !value.is_empty() {
            name += &format!(" of {value}");
        }
        if regions.len() > 1 && regions.len() == self.after.regions.len() {
            name += " in every region";
        } else if !regions.is_empty() {
            name += &format!(" in {}", numbered("region", &regions));
        }
        name
    }

    fn length(&self, fate: Fate, until: Option<u64>) -> String {
        match (fate, until) {
            (_, None) => String::new(),
            // A new order's end depends on when the order is confirmed.
            (Fate::Begins(_), Some(ms)) => format!(", for {} s", (ms - self.time.ms()) / 1000),
            (Fate::Ends, Some(ms)) => format!(", which would last until {} UTC", date(ms)),
            (_, Some(ms)) => format!(", until {} UTC", date(ms)),
        }
    }

    /// One sentence for each region, product and terms whose sales end, and one for those that begin.
    fn of_sales(&self) -> Vec<(Fate, String)> {
        let regions = 0..self.after.regions.len() as RegionId;
        let mut sentences = Vec::new();
        for region in regions.filter(|id| self.before.schedules.of(*id) != self.after.schedules.of(*id)) {
            let [old, new] = [self.before, self.after].map(|settings| sales(settings, region, self.time));
            let begins = Fate::Begins(self.after.suspension(region, self.time).map(in_force::cause));
            for (fate, own, other) in [(Fate::Ends, &old, &new), (begins, &new, &old)] {
                let differing = own.iter().filter(|(key, sale)| other.get(key) != Some(sale));
                let mut alike = BTreeMap::<_, Vec<_>>::new();
                for (_, sale) in differing {
                    alike.entry((sale.product, terms(sale))).or_default().push(*sale);
                }
                sentences.extend(alike.values().map(|sales| (fate, sentence(fate, &name_sales(sales)))));
            }
        }
        sentences
    }
}

fn sentence(fate: Fate, what: &str) -> String {
    match fate {
        Fate::Ends => format!("Ends {what}."),
        Fate::Begins(None) => format!("Begins {what}."),
        Fate::Begins(Some(cause)) => format!("Saves {what}. It is SUSPENDED by {}.", cause.noun()),
        Fate::StartsAgain => format!("Starts again, at once, {what}."),
        Fate::IsSuspended => format!("Suspends {what}."),
        Fate::StaysSuspended(cause) => format!("Leaves suspended, by {}, {what}.", cause.noun()),
    }
}

fn name_limits(limits: &[OrderInForce]) -> String {
    let name = |it: &OrderInForce| format!("{} on feeder {}", it.value, it.feeder.unwrap_or_default());
    let named = Vec::from_iter(limits.iter().take(NAMED_LIMITS).map(name)).join(", ");
    match limits.len() {
        1 => format!("the limit of {named}"),
        ..=NAMED_LIMITS => format!("the limits of {named}"),
        count => format!("the limits of {named} and {} more", count - NAMED_LIMITS),
    }
}

/// A region's sales from now on, one for each product and quarter of an hour.
fn sales(settings: &Settings, region: RegionId, time: ClusterTime) -> BTreeMap<(Product, u64), Commitment> {
    let all =
        settings.schedules.from(region, time).flat_map(|quarter| schedule::commitments(region, &[quarter]));
    all.map(|sale| ((sale.product, sale.from), sale)).collect()
}

/// What a sale has besides its size. None for a quarter in which nothing is sold.
fn terms(sale: &Commitment) -> Option<String> {
    (sale.mw > 0.0).then(|| match (sale.trigger_hz.zip(sale.hold_s), sale.deadband_mhz.zip(sale.full_mhz)) {
        (Some((hz, hold_s)), _) => format!(" with a trigger of {hz} Hz and a hold of {hold_s} s"),
        (_, Some((deadband_mhz, full_mhz))) => format!(" of {deadband_mhz} to {full_mhz} mHz"),
        _ => String::new(),
    })
}

/// `sales` are of one region and product, with the same terms, in the order of time. There is at least one.
fn name_sales(sales: &[Commitment]) -> String {
    let (Commitment { region, product, from, .. }, until) = (sales[0], sales[sales.len() - 1].until);
    let sizes = sales.iter().map(|sale| sale.mw);
    let (least, most) = (sizes.clone().fold(f64::INFINITY, f64::min), sizes.fold(0.0, f64::max));
    let size = if least == most { most.to_string() } else { format!("{least} to {most}") };
    let has_gaps = until - from > sales.len() as u64 * Quarter::MS;
    let quarters = if has_gaps { format!("in {} quarters of an hour ", sales.len()) } else { String::new() };
    let (product, from, until) = (product.name(), date(from), date(until));
    let what = match terms(&sales[0]) {
        Some(terms) => format!("the sale of {size} MW of {product}{terms}"),
        None => "a time without any response to the frequency".to_owned(),
    };
    format!("{what} in region {region}, {quarters}from {from} to {until} UTC")
}

/// Such as "region 3" or "feeders 0 to 4, 7".
pub fn numbered(noun: &str, ids: &[u16]) -> String {
    let ids = Vec::from_iter(BTreeSet::from_iter(ids.iter().copied()));
    let runs = ids.chunk_by(|one, next| one + 1 == *next).map(|run| match run {
        [first, _, .., last] => format!("{first} to {last}"),
        few => Vec::from_iter(few.iter().map(u16::to_string)).join(", "),
    });
    format!("{noun}{} {}", if ids.len() == 1 { "" } else { "s" }, Vec::from_iter(runs).join(", "))
}

/// To the second, in UTC, as the console writes times.
pub fn date(ms: u64) -> String {
    moment::text(ms).split('.').next().unwrap_or_default().replace('T', " ")
}

#[cfg(test)]
mod tests;
