//! The thread that runs the bulk lane and hears the stop signals.

use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use nordlicht_core::lock;
use tokio::net::TcpSocket;
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

use super::{Links, accept};

/// How long queued messages get to leave a node that stops.
const LINGER: Duration = Duration::from_millis(200);

/// Dropping it closes every connection.
pub struct LinkThread(Option<(oneshot::Sender<()>, JoinHandle<()>)>);

impl LinkThread {
    pub fn start(runtime: Runtime, links: Arc<Links>) -> io::Result<Self> {
        let entered = runtime.enter();
        let socket = if links.address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(links.address)?;
        runtime.spawn(accept::serve(links.clone(), socket.listen(1024)?));
        for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
            let (mut signals, links) = (signal(kind)?, links.clone());
            runtime.spawn(async move { signals.recv().await.map(|()| links.end(false)) });
        }
        drop(entered);
        let (end, ended) = oneshot::channel();
        let run = move || {
            runtime.block_on(async {
                let _ = ended.await;
                let since = Instant::now();
                let settled = || {
                    links.drill.as_ref().is_none_or(|drill| drill.delayed.is_empty())
                        && lock(&links.peers)
                            .values()
                            .flat_map(|peer| &peer.queue)
                            .all(|queue| queue.is_settled())
                };
                while !settled() && since.elapsed() < LINGER {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            });
            links.own_streams.iter().for_each(super::OwnStreams::end_all);
        };
        Ok(Self(Some((end, std::thread::Builder::new().name("links".into()).spawn(run)?))))
    }
}

impl Drop for LinkThread {
    fn drop(&mut self) {
        if let Some((end, thread)) = self.0.take() {
            drop(end);
            let _ = thread.join();
        }
    }
}
