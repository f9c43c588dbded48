//! One Modbus unit, and where its SunSpec models are.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use tokio_modbus::{Request, Response};

use super::Config;
use super::line::{Host, Line, NoConnection, REQUEST_TIMEOUT};
use super::points::Sources;
use super::refusal::{Passing, Refused, is_passing, refusal, refused};

/// Most makers use the first. SMA uses the second.
const USUAL_UNITS: [u8; 6] = [1, 126, 2, 3, 100, 247];
const BASES: [u16; 3] = [40_000, 0, 50_000];
/// "SunS".
const MARKER: [u16; 2] = [0x5375, 0x6E53];
/// A server may refuse a read that ends inside a point. Only model 701 is longer, and its last point begins here.
const LONGEST_READ: u16 = 121;
const MOST_MODELS: usize = 200;
/// While the appliance is too busy to give a model, its last words do for steering, and for readings, for so long.
const GOOD_FOR: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(120)];

struct Model {
    id: u16,
    start: u16,
    length: u16,
    words: Vec<u16>,
    busy_since: Option<Instant>,
}

pub struct Map<'a> {
    line: Line<'a>,
    pub unit: u8,
    pub base: u16,
    models: Vec<Model>,
    /// How long the last write took.
    pub write_ms: f64,
}

impl<'a> Map<'a> {
    pub async fn find(config: &'a Config, host: &'a Host, unit: Option<u8>) -> Result<Self> {
        let units = if unit.is_some() { unit.as_slice() } else { &USUAL_UNITS };
        let line = Line::new(&config.address, host);
        let mut map = Self { line, unit: 0, base: 0, models: Vec::new(), write_ms: 0.0 };
        for (base, &unit) in BASES.into_iter().flat_map(|base| units.iter().map(move |unit| (base, unit))) {
            (map.unit, map.base) = (unit, base);
            // A unit that is away holds up a shared line only briefly, and for a tenth of the time.
            let (patience, rests) =
                if host.takes_one.get() { (REQUEST_TIMEOUT / 2, 9) } else { (REQUEST_TIMEOUT, 0) };
            let asked = Instant::now();
            match map.registers(base, 2, patience).await {
                Ok(words) if words == MARKER => return map.list_models().await.map(|()| map),
                Err(error) if error.is::<NoConnection>() => return Err(error),
                _ => tokio::time::sleep(asked.elapsed().min(patience) * rests).await,
            }
        }
        Err(anyhow!("no SunSpec map in units {units:?}; turn SunSpec on in the inverter, or set `unit`"))
    }

    async fn list_models(&mut self) -> Result<()> {
        let mut next = Some(self.base + 4);
        while let Some(start) = next.filter(|_| self.models.len() < MOST_MODELS) {
            // Some maps end with a refusal or with zeros, in place of the end marker.
            let header = match self.registers(start - 2, 2, REQUEST_TIMEOUT).await {
                Err(error) if error.is::<Passing>() => return Err(error),
                answer => refusal(answer)?,
            };
            let Ok(&[id @ 1..=0xFFFE, length]) = header.as_deref() else { break };
            self.models.push(Model { id, start, length, words: Vec::new(), busy_since: None });
            next = start.checked_add(length).and_then(|end| end.checked_add(2));
        }
        Ok(())
    }

    pub fn ids(&self) -> impl Iterator<Item = u16> {
        self.models.iter().map(|model| model.id)
    }

    pub fn has(&self, id: u16) -> bool {
        self.model(id).is_some()
    }

    fn model(&self, id: u16) -> Option<&Model> {
        self.models.iter().find(|model| model.id == id)
    }

    /// As much of a model as one request gives, which has every point in use. Empty if the map lacks it.
    pub async fn read(&mut self, id: u16) -> Result<&[u16]> {
        let Some(place) = self.models.iter().position(|it| it.id == id && it.length > 0) else {
            return Ok(&[]);
        };
        let Model { start, length, .. } = self.models[place];
        self.models[place].words = self.registers(start, length.min(LONGEST_READ), REQUEST_TIMEOUT).await?;
        self.models[place].busy_since = None;
        Ok(&self.models[place].words)
    }

    /// Reads a model whose refusal is no failure. After two running it counts as missing, unless the appliance is only busy.
    pub async fn refresh(&mut self, id: u16) -> Result<()> {
        let outcome = self.read(id).await.map(drop);
        let is_busy = is_passing(&outcome);
        if refusal(outcome)?.is_err()
            && let Some(model) = self.models.iter_mut().find(|it| it.id == id && it.length > 0)
        {
            model.busy_since =
                model.busy_since.map_or(Some(Instant::now()), |since| is_busy.then_some(since));
            if model.busy_since.is_none_or(|it| it.elapsed() >= GOOD_FOR[1]) {
                model.words.clear();
            }
        }
        Ok(())
    }

    /// The models whose last refresh met a busy appliance, each with whether it is too old to steer by.
    pub fn busy(&self) -> impl Iterator<Item = (u16, bool)> {
        self.models.iter().filter_map(|it| Some((it.id, it.busy_since?.elapsed() >= GOOD_FOR[0])))
    }

    /// As last read.
    pub fn last(&self, id: u16) -> &[u16] {
        self.model(id).map_or(&[], |model| &model.words)
    }

    /// From the first of the sources that had it when last read.
    pub fn figure(&self, sources: Sources) -> Option<f64> {
        self.figures(sources).next()
    }

    pub fn figures(&self, sources: Sources) -> impl Iterator<Item = f64> {
        sources.iter().filter_map(|&(id, point)| point.read(self.last(id)))
    }

    /// The model that [`Self::figure`] goes by.
    pub fn source(&self, sources: Sources) -> Option<u16> {
        sources.iter().find(|(id, point)| point.read(self.last(*id)).is_some()).map(|it| it.0)
    }

    pub async fn write(&mut self, id: u16, offset: u16, words: &[u16]) -> Result<()> {
        let model = self.model(id).filter(|it| usize::from(offset) + words.len() <= it.length.into());
        let at = model.and_then(|it| it.start.checked_add(offset));
        let at = at.ok_or_else(|| Refused(format!("model {id} is too short")))?;
        let (request, asked) = (Request::WriteMultipleRegisters(at, words.into()), Instant::now());
        self.ask(request, REQUEST_TIMEOUT, || format!("a write to model {id}, at {at}")).await?;
        self.write_ms = 1000.0 * asked.elapsed().as_secs_f64();
        Ok(())
    }

    async fn registers(&mut self, at: u16, count: u16, patience: Duration) -> Result<Vec<u16>> {
        match self
            .ask(Request::ReadHoldingRegisters(at, count), patience, || format!("a read at {at}"))
            .await?
        {
            Response::ReadHoldingRegisters(words) if words.len() == usize::from(count) => Ok(words),
            _ => bail!("it did not give {count} registers at {at}"),
        }
    }

    async fn ask(
        &mut self,
        request: Request<'_>,
        patience: Duration,
        what: impl Fn() -> String,
    ) -> Result<Response> {
        let answer = self.line.ask(self.unit, request, patience).await?;
        answer.map_err(|code| refused(&format!("it refuses {}", what()), code))
    }
}
