//! What a setpoint, a dispatch or a stream's setpoint comes to at the present reserve, and the warnings that its sender
//! gets if that is less than was ordered. Previews and replies have the same.

use std::collections::BTreeMap;
use std::sync::Arc;

use nordlicht_api::client::Scope;
use nordlicht_api::reply::Basis;
use nordlicht_core::message::admin::{Figures, Order};
use nordlicht_core::products::Capacity;
use nordlicht_wire::{RegionId, Window};

use super::Api;
use super::present::Present;
use crate::View;
use crate::live::region_view::Response;
use crate::query::consequences::numbered;
use crate::query::in_force;

/// The controller has signed by a new limit or a resume, and so told its reserve under it, within so many windows.
pub const SIGNED_WITHIN: u64 = 2;

/// What the regions' owners know of their commands.
pub struct Heard {
    /// A region is missing if no owner was in reach.
    pub responses: BTreeMap<RegionId, Response>,
    /// The responses are of this window, or of a later one.
    window: Window,
}

/// What a region can give now.
enum Reserve {
    Unknown,
    NoController,
    Known(Capacity),
}

impl Heard {
    /// Asks about the regions that the order is for.
    pub async fn ask(api: &Arc<Api>, view: &Arc<View>, order: &Order) -> Self {
        // No ids stand for all regions.
        let ids: Option<Vec<_>> = order.regions(&view.roster).into_iter().collect();
        let present = Present::of(api, view, Scope::Regions, &ids.unwrap_or_default()).await;
        Self { responses: present.map(|it| it.responses).unwrap_or_default(), window: view.current }
    }

    fn reserve(&self, view: &View, region: RegionId) -> Reserve {
        let Some(response) = self.responses.get(&region) else { return Reserve::Unknown };
        // A reserve from before a resume or a new limit says nothing of what is given now.
        let is_recent = self.window > view.reserve_since.plus(SIGNED_WITHIN);
        match (response.command.as_ref().map(|command| command.basis), response.capacity()) {
            (None, _) if view.leader().is_some() && view.lease(region).is_none() => Reserve::NoController,
            (Some(Basis::Droop | Basis::Manual), Some(capacity)) if is_recent => Reserve::Known(capacity),
            _ => Reserve::Unknown,
        }
    }
}

pub struct Effect {
    pub figures: Figures,
    pub warnings: Vec<String>,
}

impl Effect {
    pub fn of(order: &Order, view: &View, heard: &Heard) -> Self {
        let no_figures = Figures { power_w: None, runs_out_in_s: None };
        let mut effect = Self { figures: no_figures, warnings: Vec::new() };
        match *order {
            Order::Manual { region, activation, .. } => effect.of_setpoint(region, activation, view, heard),
            Order::Stream { region, power_w, hold_s } => {
                effect.of_stream(region, power_w, hold_s, view, heard)
            }
            // A dispatch beyond the reserve has been refused.
            Order::Dispatch { region, power_w, for_s, .. } => {
                effect.figures.power_w = Some(power_w);
                if let Some(capacity) = heard.responses.get(&region).and_then(Response::capacity) {
                    effect.check_energy(&capacity, power_w, for_s);
                }
            }
            _ => {}
        }
        effect
    }

    fn of_setpoint(&mut self, region: Option<RegionId>, activation: i16, view: &View, heard: &Heard) {
        let mut troubles = BTreeMap::<_, Vec<_>>::new();
        for id in (0..view.region_count()).filter(|id| region.is_none_or(|it| it == *id)) {
            let trouble = match (in_force::halt(&view.map.settings, id, view.time), heard.reserve(view, id)) {
                (Some(cause), _) => {
                    Trouble::NoEffect(format!("the setpoint is SUSPENDED by {}", cause.noun()))
                }
                (None, Reserve::Unknown) => Trouble::Unchecked,
                (None, Reserve::NoController) => Trouble::no_controller(),
                (None, Reserve::Known(it))
                    if activation != 0 && it.reserve.towards(activation.into()) == 0.0 =>
                {
                    Trouble::NoEffect("there is no reserve in that direction".into())
                }
                (None, Reserve::Known(_)) => continue,
            };
            troubles.entry(trouble).or_default().push(id);
        }
        self.warnings.extend(troubles.iter().map(|(trouble, regions)| trouble.in_words(regions)));
    }

    fn of_stream(&mut self, region: RegionId, asked_w: i64, hold_s: u32, view: &View, heard: &Heard) {
        let (power_w, trouble) = match heard.reserve(view, region) {
            _ if asked_w == 0 => (Some(0), None),
            Reserve::Unknown => (None, Some(Trouble::Unchecked)),
            Reserve::NoController => (Some(0), Some(Trouble::no_controller())),
            Reserve::Known(capacity) => {
                let power_w = capacity.for_stream(&view.committed(region)).clamp(asked_w);
                self.check_energy(&capacity, power_w, hold_s);
                let trouble = match power_w {
                    0 => Some(Trouble::NoEffect("nothing can be spared in that direction".into())),
                    _ => (power_w != asked_w).then_some(Trouble::Clamped(power_w)),
                };
                (Some(power_w), trouble)
            }
        };
        self.figures.power_w = power_w;
        self.warnings.splice(..0, trouble.map(|it| it.in_words(&[region])));
    }

    fn check_energy(&mut self, capacity: &Capacity, power_w: i64, for_s: u32) {
        let lasts_s = (60.0 * capacity.endurance_min(power_w)) as u32;
        if lasts_s < for_s {
            self.figures.runs_out_in_s = Some(lasts_s);
            self.warnings.push(format!("ENERGY RUNS OUT after about {lasts_s} s, before this ends."));
        }
    }
}

/// Why a region may give less than a setpoint asks.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Trouble {
    NoEffect(String),
    Clamped(i64),
    Unchecked,
}

impl Trouble {
    fn no_controller() -> Self {
        Self::NoEffect("no controller is giving commands".into())
    }

    fn in_words(&self, regions: &[RegionId]) -> String {
        let place = numbered("region", regions);
        match self {
            Self::NoEffect(cause) => {
                format!("NO EFFECT in {place}: {cause}. The setpoint acts if that changes in time.")
            }
            Self::Clamped(watts) => {
                format!("CLAMPED to {} MW, which is all that the region can spare.", *watts as f64 / 1e6)
            }
            Self::Unchecked => {
                format!(
                    "UNCHECKED: the reserve of {place} is unknown now, so the setpoint may have less effect, or none."
                )
            }
        }
    }
}

/// The warning for an order that ends a stream's setpoint, though not the stream. `view` is from before the order.
pub fn of_running_stream(order: &Order, view: &View) -> Option<String> {
    let region = match *order {
        Order::Dispatch { region, .. } | Order::Test { region, .. } => Some(region),
        Order::ClearDispatch { region } => region,
        _ => return None,
    };
    let regions = (0..view.region_count()).filter(|id| region.is_none_or(|it| it == *id));
    let streaming = Vec::from_iter(regions.filter(|id| view.map.settings.is_streaming(*id, view.time)));
    let place = (!streaming.is_empty()).then(|| numbered("region", &streaming))?;
    Some(format!(
        "A STREAM IS RUNNING in {place}. Its next setpoint replaces this order, so stop its sender too."
    ))
}
