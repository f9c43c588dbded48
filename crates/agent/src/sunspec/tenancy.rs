//! The agent borrows a model for as long as a setpoint lasts, and gives it back as it found it.
//!
//! It borrows none in which somebody else restricts the inverter, not even to restrict it further: if the agent died,
//! its timer would end their limit too.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use nordlicht_device::DeviceTime;
use tokio::time::timeout;

use super::layout::{Kind, LAYOUTS, Layout, TIMER_S};
use super::map::Map;
use super::points::Point;
use super::record::{Record, UNSAVED};
use super::refusal::{Passing, Refused, refusal, unless_refused_for_good};
use super::setbacks::Setbacks;
use crate::{ms_between, now};

/// Some inverters show a write only after a while. One that doesn't show it after so long has not taken it.
const READ_BACK_MS: u64 = 2500;
/// A droop ends many setpoints in an hour, and to note each would wear a memory card out.
const NOTE_EVERY_MS: u64 = 600_000;
/// A setpoint waits so long for its save, and then for the next poll. A park's first order has thousands wait for one disk.
const SLOW_SAVE: Duration = Duration::from_millis(100);

pub trait Meanwhile: AsyncFnMut(&mut Map<'_>) -> Result<()> {}
impl<T: AsyncFnMut(&mut Map<'_>) -> Result<()>> Meanwhile for T {}

/// It outlives each connection.
#[derive(Default)]
pub struct Tenancy {
    pub record: Record,
    pub setbacks: Setbacks,
    /// When the record last noted that a model is given back.
    noted: Option<DeviceTime>,
    borrowed: Option<&'static Layout>,
    /// The values that it last sent there.
    written: Vec<u16>,
    /// When it first wrote settings that have yet to read back.
    unconfirmed: Option<DeviceTime>,
    /// When it first turned a switch on that has yet to read back so.
    switched: Option<DeviceTime>,
    /// See [`crate::sample::Ratings::is_unproven`].
    pub is_unproven: bool,
    /// It has refused the value and the switch in one write.
    pub refuses_joined: bool,
    has_looked: bool,
}

impl Tenancy {
    pub fn new(record: Record) -> Self {
        Self { record, ..Self::default() }
    }

    /// Takes over a model that an earlier agent has not given back. The timer marks one, since it is written first and
    /// put back last. An inverter that has restarted too may have kept the setpoint without it.
    pub fn on_connected(&mut self, map: &Map<'_>) {
        if !std::mem::replace(&mut self.has_looked, true) {
            self.borrowed = LAYOUTS.into_iter().find(|it| {
                let model = map.last(it.model);
                it.has_our_timer(model) || it.may_be_ours(model) && !self.record.found(it.model).is_empty()
            });
            let left = self.borrowed.and_then(|it| map.last(it.model).get(it.values()));
            self.written = left.unwrap_or_default().to_vec();
        }
    }

    /// Notes, if it is so, that no setpoint which the next agent finds is this one's.
    pub fn disown(&mut self) {
        if !self.is_borrowing() {
            self.record.keep_found(0, Vec::new());
        }
    }

    /// Call it with each refresh.
    pub fn tend_record(&mut self, map: &Map<'_>) {
        let is_left =
            !self.is_borrowing() && LAYOUTS.iter().any(|it| !self.record.found(it.model).is_empty());
        let is_taken = LAYOUTS.iter().any(|it| self.is_anothers(it, map.last(it.model)));
        let is_due = self.noted.is_none_or(|at| ms_between(at, now()) >= NOTE_EVERY_MS);
        if is_left && (is_taken || is_due && !self.has_left_traces(map)) {
            self.noted = Some(now());
            self.disown();
        }
        self.record.tend();
    }

    /// Whether a model that it has given back has yet to show that.
    fn has_left_traces(&self, map: &Map<'_>) -> bool {
        self.unconfirmed.is_some()
            || LAYOUTS
                .iter()
                .any(|it| it.has_our_timer(map.last(it.model)) && !self.record.found(it.model).is_empty())
    }

    pub fn is_borrowing(&self) -> bool {
        self.borrowed.is_some()
    }

    fn has_borrowed(&self, layout: &Layout) -> bool {
        self.borrowed.is_some_and(|it| it.model == layout.model)
    }

    /// Our values without our timer may be left by a restart, or be somebody's who wants the same. A setpoint is then
    /// ended, since it would push for good. A cap stays, since it may be the grid operator's.
    pub fn is_anothers(&self, layout: &Layout, model: &[u16]) -> bool {
        let runs_out = layout.timer.read(model).is_some_and(|it| (1.0..=TIMER_S).contains(&it));
        let has_our_values = model.get(layout.values()) == Some(&self.written);
        let is_as_left =
            layout.has_our_timer(model) || has_our_values && (runs_out || layout.kind != Kind::Cap);
        layout.restricts(model) && !(self.has_borrowed(layout) && is_as_left)
    }

    /// The model must just have been read, and be nobody else's. `meanwhile` keeps the meter heard between writes.
    /// If it `joins`, a renewal is one write.
    pub async fn set(
        &mut self,
        map: &mut Map<'_>,
        layout: &'static Layout,
        (values, joins): (Vec<u16>, bool),
        holds: impl Fn() -> bool,
        mut meanwhile: impl Meanwhile,
    ) -> Result<()> {
        let &Layout { model: id, enable: (switch, on), .. } = layout;
        if !self.has_borrowed(layout) {
            self.release(map, &mut meanwhile).await?;
            ensure!(
                self.borrowed.is_none(),
                layout.refuse("must wait until the other model has dropped its setpoint")
            );
            // It may still show our timer, although that has just been put back.
            let is_behind = layout.has_our_timer(map.last(id)) && !self.record.found(id).is_empty();
            if is_behind {
                write(map, id, (layout.timer, TIMER_S)).await?;
            } else {
                self.record.keep_found(id, layout.touched(map.last(id)));
                let saved = timeout(SLOW_SAVE, self.record.saved()).await;
                saved.map_err(|_| anyhow!(Passing).context(Refused(UNSAVED.into())))?;
                self.record.trouble().map_or(Ok(()), |why| Err(Refused(why)))?;
            }
            (self.borrowed, self.unconfirmed, self.switched) = (Some(layout), None, None);
            meanwhile(map).await?;
        }
        // The appliance may have restarted since the last write.
        if let unset @ [_, ..] = &layout.unset(map.last(id))[..] {
            for &setting in unset {
                write(map, id, setting).await?;
                meanwhile(map).await?;
            }
            if !layout.unset(map.read(id).await?).is_empty() {
                let waited_ms = ms_between(*self.unconfirmed.get_or_insert_with(now), now());
                self.is_unproven |= waited_ms >= READ_BACK_MS;
                ensure!(waited_ms < READ_BACK_MS, layout.refuse("does not keep its timer or its mode"));
                return Ok(());
            }
        }
        self.unconfirmed = None;
        let is_kept = self.switched.take_if(|_| map.last(id).get(usize::from(switch)) != Some(&0)).is_some();
        let is_dropped = self.switched.is_some_and(|at| ms_between(at, now()) >= READ_BACK_MS);
        self.is_unproven = is_dropped || self.is_unproven && !is_kept;
        ensure!(!is_dropped, layout.refuse("does not keep its switch on"));
        // An inverter may take the switch before the value, so it is never turned on that way.
        if let Some(span) = layout.joined(map.last(id)).filter(|_| joins && is_kept && holds()) {
            let mut words = map.last(id).to_vec();
            words[layout.values()].copy_from_slice(&values);
            words[usize::from(switch)] = on;
            self.written = values;
            let outcome = map.write(id, span.start as u16, &words[span]).await;
            self.refuses_joined = outcome.as_ref().is_err_and(|it| it.is::<Refused>() && !it.is::<Passing>());
            self.switched = Some(now());
            return outcome;
        }
        // Each answer may have taken longer than the hold had left. The release then comes next.
        if holds() {
            self.written = values;
            map.write(id, layout.value.0.offset(), &self.written).await?;
        }
        if joins {
            meanwhile(map).await?;
        }
        // Some inverters take a value only when they are enabled anew.
        if holds() {
            map.write(id, switch, &[on]).await?;
            self.switched.get_or_insert_with(now);
        }
        Ok(())
    }

    /// Ends the setpoint. The model stays borrowed until that reads back, and all else is as it was found.
    pub async fn release(&mut self, map: &mut Map<'_>, mut meanwhile: impl Meanwhile) -> Result<()> {
        let Some(layout @ &Layout { model: id, value, enable: (switch, _), .. }) = self.borrowed else {
            return Ok(());
        };
        if self.is_anothers(layout, map.read(id).await?) {
            self.borrowed = None;
            return Ok(());
        }
        let found = self.record.found(id);
        if let Some(neutral) = layout.neutral(map.last(id)) {
            // The switch may do it alone.
            _ = refusal(map.write(id, value.0.offset(), &neutral).await)?;
        }
        map.write(id, switch, &[if layout.is_on(found) { found[usize::from(switch)] } else { 0 }]).await?;
        meanwhile(map).await?;
        let model = map.read(id).await?.to_vec();
        if layout.restricts(&model) {
            return Ok(());
        }
        let values =
            found.get(layout.values()).filter(|_| !layout.is_on(&model) && value.0.read(found).is_some());
        let settings = layout.settings.iter().map(|it| it.0).chain([layout.timer]);
        let settings = settings.filter_map(|point| Some((point.offset(), point.encode(point.read(found)?)?)));
        for (offset, words) in values.map(|it| (value.0.offset(), it.to_vec())).into_iter().chain(settings) {
            let is_shown = model.get(usize::from(offset)..).is_some_and(|it| it.starts_with(&words));
            if !is_shown || self.unconfirmed.is_some() {
                // It need not take back the words that it left the factory with.
                map.write(id, offset, &words).await.or_else(unless_refused_for_good)?;
                meanwhile(map).await?;
            }
        }
        self.borrowed = None;
        Ok(())
    }
}

async fn write(map: &mut Map<'_>, model: u16, (point, value): (Point, f64)) -> Result<()> {
    map.write(model, point.offset(), &point.encode(value).expect("settings are small")).await
}
