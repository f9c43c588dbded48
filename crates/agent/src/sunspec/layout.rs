//! The three models that take a setpoint: where their points are, and what their words mean.

use std::ops::Range;

use super::points::Point::{self, I16, I32, U16, U32};
use super::points::Scaled;
use super::refusal::Refused;

/// Timers count whole seconds, so one of 2 may end just after 1 s, before its renewal has come.
pub const TIMER_S: f64 = 3.0;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// Watts generated.
    Watts,
    /// The most discharge and, behind it, the most charge, in percent. One is the other's negative, which leaves one rate.
    Rates,
    /// The most generation, in percent.
    Cap,
}

pub struct Layout {
    pub model: u16,
    pub kind: Kind,
    pub value: Scaled,
    pub timer: Point,
    /// The offset of the switch, and its value when on.
    pub enable: (u16, u16),
    /// What other points must hold, where they are implemented.
    pub settings: &'static [(Point, f64)],
}

/// `WSet`, `WSetRvrtTms` and `WSetEna`. `WSetMod` is watts, and `WSetEnaRvrt` is off.
pub static SETPOINT: Layout = Layout {
    model: 704,
    kind: Kind::Watts,
    value: Scaled(I32(22), Some(53)),
    timer: U32(29),
    enable: (20, 1),
    settings: &[(U16(21), 1.0), (U16(28), 0.0)],
};
/// `OutWRte`, `InOutWRte_RvrtTms` and `StorCtl_Mod`. `InOutWRte_WinTms` allows no random wait.
pub static STORAGE: Layout = Layout {
    model: 124,
    kind: Kind::Rates,
    value: Scaled(I16(10), Some(23)),
    timer: U16(13),
    enable: (3, 3),
    settings: &[(U16(12), 0.0)],
};
/// `WMaxLimPct`, `WMaxLimPct_RvrtTms` and `WMaxLim_Ena`. `WMaxLimPct_WinTms` allows no random wait.
pub static CAP: Layout = Layout {
    model: 123,
    kind: Kind::Cap,
    value: Scaled(U16(3), Some(21)),
    timer: U16(5),
    enable: (7, 1),
    settings: &[(U16(4), 0.0)],
};

pub static LAYOUTS: [&Layout; 3] = [&SETPOINT, &STORAGE, &CAP];

impl Layout {
    /// The model with all words at 0 but those that the agent writes. Others may change all the time.
    pub fn touched(&self, model: &[u16]) -> Vec<u16> {
        let points = || self.settings.iter().map(|it| it.0).chain([self.timer, U16(self.enable.0)]);
        let is_touched = |at| self.values().contains(&at) || points().any(|it| it.words().contains(&at));
        model.iter().enumerate().map(|(at, &word)| if is_touched(at) { word } else { 0 }).collect()
    }

    /// The offsets of what [`Self::encode`] gives.
    pub fn values(&self) -> Range<usize> {
        let first = usize::from(self.value.0.offset());
        first..first + if self.kind == Kind::Cap { 1 } else { 2 }
    }

    /// The second figure is only for [`Kind::Rates`].
    pub fn encode(&self, model: &[u16], figures: [f64; 2]) -> Option<Vec<u16>> {
        let unit = self.value.unit(model)?;
        let figures = &figures[..=usize::from(self.kind == Kind::Rates)];
        Some(figures.iter().map(|it| self.value.0.encode(it / unit)).collect::<Option<Vec<_>>>()?.concat())
    }

    /// The values that restrict nothing, even while the switch is on. Some inverters never turn that off.
    pub fn neutral(&self, model: &[u16]) -> Option<Vec<u16>> {
        self.encode(model, [100.0; 2]).filter(|_| self.kind != Kind::Watts)
    }

    /// The offsets from the values to the switch, if only settings that it implements lie between, as in no model 124.
    pub fn joined(&self, model: &[u16]) -> Option<Range<usize>> {
        let (values, switch) = (self.values(), usize::from(self.enable.0));
        let span = values.start.min(switch)..values.end.max(switch + 1);
        let is_implemented =
            |at: usize| values.contains(&at) || model.get(at).is_some_and(|it| *it != u16::MAX);
        (self.kind != Kind::Rates && span.clone().all(is_implemented)).then_some(span)
    }

    pub fn is_on(&self, model: &[u16]) -> bool {
        U16(self.enable.0).read(model).is_some_and(|it| it != 0.0)
    }

    pub fn restricts(&self, model: &[u16]) -> bool {
        self.is_on(model) && model.get(self.values()) != self.neutral(model).as_deref()
    }

    /// Whether it restricts the inverter in a way in which the agent does.
    pub fn may_be_ours(&self, model: &[u16]) -> bool {
        let has_one_rate =
            matches!(model.get(self.values()), Some(&[out, back]) if out == back.wrapping_neg());
        self.restricts(model)
            && model.get(usize::from(self.enable.0)) == Some(&self.enable.1)
            && (self.kind != Kind::Rates || has_one_rate)
    }

    pub fn has_our_timer(&self, model: &[u16]) -> bool {
        self.timer.read(model) == Some(TIMER_S)
    }

    /// The points that must be written before a setpoint is safe.
    pub fn unset(&self, model: &[u16]) -> Vec<(Point, f64)> {
        let differs = |(point, wanted): &(Point, f64)| point.read(model).is_some_and(|it| it != *wanted);
        let timer = (!self.has_our_timer(model)).then_some((self.timer, TIMER_S));
        timer.into_iter().chain(self.settings.iter().copied().filter(differs)).collect()
    }

    pub fn refuse(&self, why: &str) -> Refused {
        Refused(format!("model {} {why}", self.model))
    }
}
