//! A snapshot over a link that carries one message after another, on a paused clock.

use std::sync::Arc;

use nordlicht_core::disk::MemoryDisk;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::*;
use crate::rpc::Packet;
use crate::{Provenance, Store};

/// Sends until the parcel has arrived, and returns how many bytes the link has carried. It is down during `outage`.
async fn carried(len: usize, bytes_per_s: f64, outage: std::ops::Range<u64>) -> usize {
    let store = Store::open(Arc::new(MemoryDisk::new()), true, &Provenance::default()).unwrap();
    let (post, mut link) = mpsc::unbounded_channel();
    let exchange = Exchange::new(Box::new(move |_, bytes| _ = post.send(bytes)), store.clone(), 0);
    let bytes = Bytes::from_iter((0..len).map(|at| (at % 251) as u8));
    let (mut arriving, mut carried, start) = (Arriving::default(), 0, Instant::now());
    let carry = async {
        while let Some(packet) = link.recv().await {
            sleep(Duration::from_secs_f64(packet.len() as f64 / bytes_per_s)).await;
            if let Ok(Packet::Call(id, _, Call::Piece { parcel, offset, data })) =
                postcard::from_bytes(&packet)
                && !outage.contains(&start.elapsed().as_secs())
            {
                carried += packet.len();
                exchange.on_answer(1, id, Answer::Piece { received: arriving.add(parcel, offset, &data) });
            }
        }
    };
    let send = async {
        let mut pace = Pace::default();
        for _ in 0..10 {
            if let Some(parcel) = pace.send(&exchange, 1, bytes.clone(), || ()).await {
                return parcel;
            }
        }
        panic!("it starts over for ever")
    };
    let parcel = tokio::select! { parcel = send => parcel, () = carry => unreachable!() };
    store.close();
    assert_eq!(arriving.take(parcel), Some(bytes));
    carried
}

#[tokio::test(start_paused = true)]
async fn a_link_of_any_speed_carries_little_twice() {
    for bytes_per_s in [16e3, 125e3, 1e6, 1e9] {
        let carried = carried(8 << 20, bytes_per_s, 0..0).await;
        assert!(carried < 9 << 20, "{carried} bytes at {bytes_per_s} a second");
    }
}

#[tokio::test(start_paused = true)]
async fn a_transfer_that_broke_off_goes_on_where_it_was() {
    assert!(carried(8 << 20, 125e3, 50..70).await < 9 << 20);
}

#[tokio::test(start_paused = true)]
async fn a_large_call_gets_through_a_link_that_has_become_slow() {
    let store = Store::open(Arc::new(MemoryDisk::new()), true, &Provenance::default()).unwrap();
    let (post, mut link) = mpsc::unbounded_channel();
    let exchange = Exchange::new(Box::new(move |_, bytes| _ = post.send(bytes)), store.clone(), 0);
    let carry = async {
        let mut arriving = Arriving::default();
        while let Some(packet) = link.recv().await {
            sleep(Duration::from_secs_f64(packet.len() as f64 / 60e3)).await;
            let Ok(Packet::Call(id, _, call)) = postcard::from_bytes(&packet) else { unreachable!() };
            let received = match call {
                Call::Piece { parcel, offset, data } => arriving.add(parcel, offset, &data),
                _ => 0,
            };
            exchange.on_answer(1, id, Answer::Piece { received });
        }
    };
    let send = async {
        let mut pace = Pace { piece: LARGEST };
        for _ in 0..20 {
            let large = Call::Piece { parcel: Parcel::default(), offset: 0, data: vec![0; 400_000].into() };
            if pace.call(&exchange, 1, large, Duration::from_secs(3)).await.is_some() {
                return;
            }
        }
        panic!("it starts over for ever")
    };
    tokio::select! { () = send => store.close(), () = carry => unreachable!() }
}
