//! Each region's commands and megawatts, an hour to an object. Unlike windows, they can't be counted from the readings.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use nordlicht_core::ClusterTime;
use nordlicht_core::catalogue::Catalogue;
use nordlicht_store::Archive;
use nordlicht_wire::{RegionId, Window};

use crate::record::{Life, Manifest, Record};

/// An aggregator's files.
struct Log(Vec<Bytes>);

/// Named by its region, the end of its hour, and its weight, which rises with all that it has. So the two owners of a
/// region share an object where they agree, and neither replaces the other's where they don't.
impl Record for Log {
    const KIND: &str = "log";
    const WIDTHS: [&[usize]; 2] = [&[5, 20, 20], &[]];

    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.0).expect("bytes always encode")
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok().map(Self)
    }
}

/// A region, and the end of an hour.
pub type Hour = (RegionId, Window);

/// Those of one life of the cluster, as they were listed or have been written since.
pub struct Logs {
    archive: Archive,
    life: Life,
    /// When the next life was rebuilt from it. What it has logged since, as beside a rehearsal, is not that one's past.
    pub succeeded: Option<Window>,
    /// With the weights of their objects.
    pub hours: BTreeMap<Hour, Vec<u64>>,
}

fn parse(life: Life, name: &str) -> Option<(Hour, u64)> {
    let &[region, end, weight] = &Log::numbers(life, name)?[..] else { return None };
    Some(((region.try_into().ok()?, Window(end)), weight))
}

/// Where the log with this name ends, of whichever life it is.
pub fn end_of(name: &str) -> Option<Window> {
    parse(Life::of_name(name), name).map(|((_, end), _)| end)
}

impl Logs {
    /// Those of the catalogue's life and of each that it descends from, the oldest first.
    pub fn of_lives(archive: &Archive, catalogue: &Catalogue) -> io::Result<Vec<Self>> {
        let mut all = vec![Self::list(archive.clone(), catalogue.founded, None)?];
        let (mut heir, mut former) = (catalogue.founded, catalogue.inherited.map(|it| it.of));
        while let Some(founded) = former.filter(|it| all.iter().all(|logs| logs.life.0 != Some(*it))) {
            all.insert(0, Self::list(archive.clone(), founded, Some(heir.window()))?);
            let manifests = archive.0.objects(Manifest::KIND)?;
            let manifest = Manifest::newest(archive, Life(Some(founded)), &manifests)?;
            (heir, former) = (founded, manifest.and_then(|(_, it)| it.rebuilt_from));
        }
        Ok(all)
    }

    fn list(archive: Archive, founded: ClusterTime, succeeded: Option<Window>) -> io::Result<Self> {
        let (life, mut hours) = (Life(Some(founded)), BTreeMap::<_, Vec<_>>::new());
        for (name, _) in archive.0.objects(&Log::name_of(life, []))? {
            parse(life, &name)
                .into_iter()
                .for_each(|(hour, weight)| hours.entry(hour).or_default().push(weight));
        }
        Ok(Self { archive, life, succeeded, hours })
    }

    /// The files of all the hour's objects. From then on only those that were sound count as being there.
    pub fn get(&mut self, hour @ (region, end): Hour) -> io::Result<Vec<Bytes>> {
        let (mut files, mut weights) = (Vec::new(), Vec::new());
        for object in self.archive.0.objects(&Log::name_of(self.life, [region.into(), end.0]))? {
            if let Some((_, weight)) = parse(self.life, &object.0)
                && let Some(Log(found)) = Log::load(&self.archive, &object)?
            {
                files.extend(found);
                weights.push(weight);
            }
        }
        self.hours.insert(hour, weights);
        Ok(files)
    }

    /// Replaces the objects that [`Self::get`] has just read, so `files` must have all that those had.
    pub fn put(&mut self, hour @ (region, end): Hour, weight: u64, files: Vec<Bytes>) -> io::Result<()> {
        let name = |weight| Log::name_of(self.life, [region.into(), end.0, weight]);
        Log(files).save(&self.archive, &name(weight))?;
        let outdated = self.hours.insert(hour, vec![weight]).into_iter().flatten().filter(|it| *it != weight);
        // One that stays only takes room until it expires.
        outdated.for_each(|weight| _ = self.archive.0.delete(&name(weight)));
        Ok(())
    }
}
