//! Looks host names up. The system's resolver can't be cancelled, so each name has one look-up at a time, on a thread of
//! its own. A silent name server then holds up only the appliances that need it.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, MutexGuard};

use anyhow::{Error, Result};
use tokio::sync::watch;

use crate::config::Address;

type Running = BTreeMap<String, watch::Receiver<Option<Result<Vec<SocketAddr>, String>>>>;

fn running() -> MutexGuard<'static, Running> {
    static RUNNING: Mutex<Running> = Mutex::new(BTreeMap::new());
    RUNNING.lock().expect("nothing panics under it")
}

/// Safe to cancel.
pub async fn look_up(address: &Address) -> Result<Vec<SocketAddr>> {
    let name = address.to_string();
    if let Ok(numeric) = name.parse() {
        return Ok(vec![numeric]);
    }
    let mut outcome = {
        let mut all = running();
        if !all.contains_key(&name) {
            let ((tell, told), asked) = (watch::channel(None), name.clone());
            std::thread::Builder::new().spawn(move || {
                let found = asked.to_socket_addrs().map(Vec::from_iter).map_err(|it| it.to_string());
                running().remove(&asked);
                tell.send_replace(Some(found));
            })?;
            all.insert(name.clone(), told);
        }
        all[&name].clone()
    };
    let found = outcome.wait_for(Option::is_some).await?.clone();
    found.expect("it has been waited for").map_err(Error::msg)
}
