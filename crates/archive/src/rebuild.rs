//! Reading from the archive what a cluster needs to start again.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use nordlicht_core::catalogue::{Catalogue, File, Inheritance};
use nordlicht_core::roster::Roll;
use nordlicht_core::{ClusterTime, Roster, Settings};
use nordlicht_store::{Archive, is_damage};
use nordlicht_wire::Window;
use rayon::prelude::*;

use crate::contents::{Contents, Doubt, REQUESTS, Search, loss_of_all};
use crate::histories;
use crate::lives::Lives;
use crate::record::{Life, Manifest, Record};

/// Between the tries at one object. A check can take days, and should outlast a minute's outage.
const PAUSES_S: [u64; 4] = [1, 4, 15, 40];

pub struct Rebuilt {
    /// The files that the archive should have and lacks are in it, with no holder.
    pub catalogue: Catalogue,
    pub complete_until: Window,
    pub roster: Roster,
    pub settings: Settings,
    /// One line for each file that is missing, known to be damaged, or left out. [`damaged_among`] finds the rest.
    pub faults: Vec<String>,
    /// False for a manifest of 0.3, which doesn't say which files there must be.
    pub is_listed: bool,
    /// If the cluster has been restored: which history this is of, and how to choose another.
    pub choice: Option<String>,
}

/// What tells the real cluster from others that have used its archive.
#[derive(Clone, Copy, Default)]
pub struct Wanted<'a> {
    /// The operator's choice of a life, and of one of its histories.
    pub founded_ms: Option<u64>,
    pub written_ms: Option<u64>,
    /// The public addresses of the relays that it is to have.
    pub relays: &'a [SocketAddr],
}

/// Whatever had not reached the archive is recorded as lost, up to `now`.
/// `each_file` is called with the number of files that have to be opened.
pub fn rebuild(
    archive: &Archive,
    now: ClusterTime,
    wanted: Wanted,
    each_file: impl Fn(usize) + Sync,
) -> Result<Rebuilt> {
    let mut objects = archive.0.objects("").context("cannot list the archive")?;
    let lives = Lives::load(archive, &objects)?;
    let (life, mut manifest) = lives.choose(wanted.founded_ms)?;
    let histories = histories::load(archive, life, &objects)?;
    let place = histories::choose(&histories, wanted.relays, wanted.written_ms)?;
    if place > 0 {
        let (name, chosen) = &histories[place][0];
        objects.retain(|(other, _)| match Roster::numbers(life, other) {
            Some(numbers) => numbers[0] <= chosen.roster,
            None => Manifest::numbers(life, other).is_none() || other <= name,
        });
        manifest = chosen;
    }
    let choice = (histories.len() > 1).then(|| {
        let (ms, all) = (manifest.at.ms(), histories::listing(&histories));
        format!("The cluster has been restored. This is its history that last wrote at {ms}. If that was a rehearsal, choose again:{all}")
    });
    let objects = &objects;
    let (roster_name, roster) = Roster::newest(archive, life, objects)?
        .context("the archive has no roster of this cluster that can be read, so no reading has a device")?;
    let (is_shared, feeders) = (place > 0 || lives.has_younger(life, Life(None)), roster.feeders().len());
    let search = Search { archive, objects, manifest: Some((life, manifest)), is_shared, feeders };
    let Contents { files, unreadable, mut doubts } = search.run(|_| true, each_file)?;
    let of_files = doubts.len();
    if roster.version < manifest.roster || Roster::is_outdone(life, roster_name, objects) {
        let since = roster.feeders().iter().map(Roll::last_change).max().unwrap_or_default();
        let doubt = format!(
            "the newest roster is damaged or gone, so enrolments and revocations after {roster_name} are undone"
        );
        doubts.push(Doubt::new(since.max(manifest.kept_from)..Window::NEVER, doubt));
    }
    if let Some((name, _)) = Manifest::newest(archive, life, objects)?
        && Manifest::is_outdone(life, name, objects)
    {
        let doubt =
            format!("the newest manifest is damaged, so orders and revoked tokens after {name} are undone");
        doubts.push(Doubt::new(manifest.complete_until..Window::NEVER, doubt));
    }
    let of_records = doubts.len() - of_files;

    let (held, misshapen) = (Archive::files(objects), Archive::misshapen(objects));
    let (mut files, mut faults) = (Vec::from_iter(files.into_values()), Vec::new());
    for file in &mut files {
        let fault = match held.get(&file.id) == Some(&file.seal.bytes) {
            _ if misshapen.contains_key(&file.id) && !held.contains_key(&file.id) => "has the wrong size",
            false => "is missing",
            true if unreadable.contains(&file.id) => "is damaged",
            true => continue,
        };
        faults.push(format!("{} {fault}", Archive::name(file.id, file.seal.bytes)));
        file.holders.clear();
    }
    let (kept_from, complete_until) = (manifest.kept_from, manifest.complete_until);
    let mut catalogue = Catalogue { kept_from, ..Catalogue::default() };
    for period in files.chunk_by(|a, b| a.id.windows() == b.id.windows()) {
        catalogue.seal(period[0].id.until, period.to_vec());
    }
    let until = catalogue.cut_until.max(complete_until).max(kept_from);
    catalogue.seal(until, Vec::new());
    catalogue.inherited = Some(Inheritance { of: life.0.unwrap_or_default(), until });
    catalogue.late = manifest.late.iter().copied().collect();
    catalogue.losses = manifest.final_losses().collect();
    let (doubted, reasons): (Vec<_>, Vec<_>) = doubts.into_iter().map(|it| (it.windows, it.reason)).unzip();
    let doubted = nordlicht_core::ranges::merged(doubted.into_iter().map(|it| (it.start, it.end.min(until))));
    for (from, until) in doubted
        .into_iter()
        .filter(|(from, until)| from < until)
        .chain([(complete_until, now.window().max(until))])
    {
        catalogue.losses.push(loss_of_all(now, feeders, from..until));
    }
    faults.extend(reasons);
    // Only so many are shown, and those of the records tell of undone revocations.
    faults.rotate_right(of_records);
    let settings = Settings { safeguards: manifest.safeguards.clone(), ..manifest.settings.clone() };
    let is_listed = manifest.lists.is_some();
    Ok(Rebuilt { catalogue, complete_until, roster, settings, faults, is_listed, choice })
}

/// Reads every byte of these files' objects, and returns the damaged ones with a line for each. `each_file` is called after each.
pub fn damaged_among<'a>(
    archive: &Archive,
    files: &'a [File],
    each_file: impl Fn(&File) + Sync,
) -> Result<(Vec<&'a File>, Vec<String>)> {
    let check = |file: &'a File| {
        let (mut outcome, name) =
            (archive.verify(file.id, file.seal), Archive::name(file.id, file.seal.bytes));
        for pause_s in PAUSES_S {
            if outcome.as_ref().is_err_and(|error| !is_damage(error)) {
                std::thread::sleep(Duration::from_secs(pause_s));
                outcome = archive.verify(file.id, file.seal);
            }
        }
        each_file(file);
        match outcome.err()? {
            error if is_damage(&error) => Some(Ok((file, format!("{name} is damaged")))),
            error => Some(Err(error).context(format!("cannot read {name}"))),
        }
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(REQUESTS).build()?;
    pool.install(|| files.par_iter().filter_map(check).collect())
}
