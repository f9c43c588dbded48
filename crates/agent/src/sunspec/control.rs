//! The three models that take a setpoint, and which of them an appliance can safely be steered by.

use anyhow::{Result, bail, ensure};
use nordlicht_wire::{Class, Values};

use super::map::{Map, Refused, refusal};
use super::points::Point::{self, I16, I32, U16, U32};
use super::points::{CAPACITY_WH, CHARGING_W, DISCHARGING_W, MOST_W, STORAGE_W, Scaled, Sources};
use crate::now;
use crate::port::Write;
use crate::sample::Ratings;

/// Timers count whole seconds, so one of 2 may end just after 1 s, before its renewal has come.
const TIMER_S: f64 = 3.0;
/// Model 124's `ChaGriSet`. At 0 the battery may not charge from the grid.
const GRID_CHARGING: Point = U16(15);
const SOLAR_STRINGS: u16 = 160;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// Watts generated.
    Watts,
    /// The most discharge and, behind it, the most charge, in percent. One is the other's negative, which leaves one rate.
    Rates,
    /// The most generation, in percent.
    Cap,
}

struct Layout {
    model: u16,
    kind: Kind,
    value: Scaled,
    timer: Point,
    /// The offset of the switch, and its value when on.
    enable: (u16, u16),
    /// What other points must hold, where they are implemented.
    settings: &'static [(Point, f64)],
}

/// `WSet`, `WSetRvrtTms` and `WSetEna`. `WSetMod` is watts, and `WSetEnaRvrt` is off.
static SETPOINT: Layout = Layout {
    model: 704,
    kind: Kind::Watts,
    value: Scaled(I32(22), Some(53)),
    timer: U32(29),
    enable: (20, 1),
    settings: &[(U16(21), 1.0), (U16(28), 0.0)],
};
/// `OutWRte`, `InOutWRte_RvrtTms` and `StorCtl_Mod`. `InOutWRte_WinTms` allows no random wait.
static STORAGE: Layout = Layout {
    model: 124,
    kind: Kind::Rates,
    value: Scaled(I16(10), Some(23)),
    timer: U16(13),
    enable: (3, 3),
    settings: &[(U16(12), 0.0)],
};
/// `WMaxLimPct`, `WMaxLimPct_RvrtTms` and `WMaxLim_Ena`. `WMaxLimPct_WinTms` allows no random wait.
static CAP: Layout = Layout {
    model: 123,
    kind: Kind::Cap,
    value: Scaled(U16(3), Some(21)),
    timer: U16(5),
    enable: (7, 1),
    settings: &[(U16(4), 0.0)],
};

impl Layout {
    /// The points that must be written before a setpoint is safe.
    fn unset(&self, model: &[u16]) -> Vec<(Point, f64)> {
        let differs = |(point, wanted): &(Point, f64)| point.read(model).is_some_and(|it| it != *wanted);
        let timer = (self.timer.read(model) != Some(TIMER_S)).then_some((self.timer, TIMER_S));
        self.settings.iter().copied().filter(differs).chain(timer).collect()
    }

    fn refuse(&self, why: &str) -> Refused {
        Refused(format!("model {} {why}", self.model))
    }
}

pub struct Control {
    layout: &'static Layout,
    /// What 100% stands for.
    full_w: f64,
    pub ratings: Ratings,
}

impl Control {
    /// The best model, or why none will do. It writes nothing.
    pub async fn choose(map: &mut Map, class: Class) -> Result<Result<Self, String>> {
        let layouts = if class == Class::Battery { [&SETPOINT, &STORAGE] } else { [&CAP, &SETPOINT] };
        let mut reasons = Vec::new();
        for layout in layouts {
            match refusal(Self::examine(map, class, layout).await)? {
                Ok(control) => return Ok(Ok(control)),
                Err(why) => reasons.push(why),
            }
        }
        Ok(Err(reasons.join(", and ")))
    }

    async fn examine(map: &mut Map, class: Class, layout: &'static Layout) -> Result<Self> {
        let model = map.read(layout.model).await?;
        ensure!(!model.is_empty(), layout.refuse("is missing"));
        ensure!(
            layout.timer.read(&model).is_some(),
            layout.refuse("has no timer to end a dead agent's setpoint")
        );
        ensure!(layout.value.unit(&model).is_some(), layout.refuse("has no scale factor"));
        let is_rates = layout.kind == Kind::Rates;
        if is_rates && map.has(SOLAR_STRINGS) {
            bail!(layout.refuse("sets only the battery, while the measured power includes solar strings"));
        }
        let capacity_wh = map.figure(CAPACITY_WH).await?;
        let mut rating = async |sources: Sources| -> Result<f64> {
            let watts =
                map.figure(sources).await?.filter(|it| (1.0..=Values::MAX_POWER_W.into()).contains(it));
            Ok(watts.ok_or_else(|| layout.refuse("comes without a power rating"))?)
        };
        let full_w = rating(if is_rates { STORAGE_W } else { MOST_W }).await?;
        let mut ratings = Ratings { draw_w: 0.0, feed_w: full_w, capacity_wh };
        if class == Class::Battery {
            ratings.feed_w = rating(DISCHARGING_W).await?.min(full_w);
            if !is_rates || GRID_CHARGING.read(&model) != Some(0.0) {
                ratings.draw_w = rating(CHARGING_W).await?.min(full_w);
            }
        }
        Ok(Self { layout, full_w, ratings })
    }

    pub fn model(&self) -> u16 {
        self.layout.model
    }

    pub fn is_signed(&self) -> bool {
        self.layout.kind != Kind::Cap
    }

    pub async fn write(&self, map: &mut Map, write: Write) -> Result<()> {
        let layout @ &Layout { model: id, value, enable: (switch, on), .. } = self.layout;
        let Write::Set(setpoint) = write else { return map.write(id, switch, &[0]).await };
        // The appliance may have restarted, or changed its scale factor, since the last write.
        let mut model = map.read(id).await?;
        if let unset @ [_, ..] = &layout.unset(&model)[..] {
            for &(point, wanted) in unset {
                map.write(id, point.offset(), &point.encode(wanted).expect("settings are small")).await?;
            }
            model = map.read(id).await?;
            ensure!(layout.unset(&model).is_empty(), layout.refuse("does not keep its timer or its mode"));
        }
        let percent = -100.0 * setpoint.watts / self.full_w;
        let encode = |figure: f64| value.0.encode(figure / value.unit(&model)?);
        let words = match layout.kind {
            Kind::Watts => encode(-setpoint.watts),
            Kind::Cap => encode(percent.clamp(0.0, 100.0)),
            Kind::Rates => {
                let percent = percent.clamp(-100.0, 100.0);
                encode(percent).zip(encode(-percent)).map(|(out, into)| [out, into].concat())
            }
        };
        let words =
            words.ok_or_else(|| layout.refuse("has a scale factor at which the setpoint doesn't fit"))?;
        // Some inverters take a value only when they are enabled anew.
        for (offset, words) in [(value.0.offset(), &words[..]), (switch, &[on])] {
            // Each answer may have taken longer than the hold had left. The release then comes next.
            if now() < setpoint.until {
                map.write(id, offset, words).await?;
            }
        }
        Ok(())
    }
}
