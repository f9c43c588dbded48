//! Following readings. The follower is a third copy of the recent ones, and its rows are the tail of its own log.
//!
//! Three threads add to the [`Spool`], which keeps each reading once, whoever brings it and however often:
//!
//! - The [`tail`] lists the gateways' logs, and fetches each block that two of them have.
//! - The [`mender`](check::mend) fetches blocks that only one log lists, once the published windows count them.
//! - The [`audit`] counts each span that has passed the horizon against its windows, and fetches what is lacking from
//!   logs, sealed files or the archive. Only that moves the cursor's time, so the first two only make it quick.

mod audit;
mod check;
mod devices;
mod expected;
mod seats;
mod sightings;
mod spool;
mod tail;
mod twins;

use std::sync::{Arc, mpsc};

use anyhow::{Context, Result};
use nordlicht_runtime::RealDisk;
use nordlicht_wire::Window;

use self::devices::Devices;
use self::spool::{Batch, Part, Spool};
use self::twins::Twins;
use super::cluster::Cluster;
use super::outlet::{Group, Outlet};
use crate::table::{READINGS, Reading};

type Work = dyn FnOnce(&Cluster, &Spool) -> Result<()> + Send;

pub fn follow(cluster: Cluster, mut outlet: Outlet) -> Result<()> {
    let look = cluster.look()?;
    if outlet.cursor().has_closed_any() {
        look.require_time_after(outlet.cursor().first_open())?;
    }
    let [recent, late, old] = spool::FOLDERS.map(|name| RealDisk::open(&outlet.cursor_folder().join(name)));
    let spool =
        Spool::open([Arc::new(recent?), Arc::new(late?), Arc::new(old?)], outlet.cursor(), outlet.failure());
    let folder = outlet.cursor_folder().display().to_string();
    let spool = Arc::new(spool.with_context(|| format!("cannot go on with the cursor in {folder}"))?);
    spool.note(look.stock);

    let (failed, failures) = mpsc::channel();
    let start = |name: &str, work: Box<Work>| {
        let (cluster, spool, failed) = (cluster.clone(), spool.clone(), failed.clone());
        std::thread::Builder::new().name(name.to_owned()).spawn(move || failed.send(work(&cluster, &spool)))
    };
    let (first, (suspects, to_mend)) = (outlet.cursor().first_open(), mpsc::sync_channel(0));
    let threads = [
        start("tail", Box::new(move |cluster, spool| tail::run(cluster, spool, first, &suspects)))?,
        start("mender", Box::new(move |cluster, spool| check::mend(cluster, spool, &to_mend)))?,
        start("audit", Box::new(move |cluster, spool| audit::run(cluster, spool, first)))?,
    ];

    outlet.stop_on_signals()?;
    let (devices, twins) = (Devices::new(cluster.clone()), Twins::new(cluster.clone()));
    while outlet.next_turn(false) {
        let has_ended = threads.iter().any(|it| it.is_finished());
        failures.try_iter().collect::<Result<()>>()?;
        anyhow::ensure!(!has_ended, "a thread of the follower has ended");
        let (mut next, first) = (outlet.cursor().clone(), outlet.cursor().first_window());
        let Batch { parts, mut gaps, stock } = spool.take(&mut next)?;
        devices.forget_if_restored(stock.restored_until);
        twins.follow(&stock, outlet.cursor().first_open())?;
        outlet.name_unsure_times(&stock, &cluster.last_look()?.members, &mut gaps);
        let marks = [outlet.cursor().marks(), next.marks()];
        let rows_of = |part: &Part, group: &mut Group<Reading>| {
            let strays = devices.rows_of((&spool.read(part)?, part.is_late()), first, &stock, group)?;
            twins.leave_out((&mut group.rows, &strays), &spool, marks)
        };
        outlet.deliver((READINGS, &parts), rows_of, (next, gaps), stock.time)?;
        spool.trim(outlet.cursor().first_open(), Window::of_ms(stock.time))?;
    }
    Ok(())
}
