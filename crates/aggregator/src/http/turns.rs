//! Orders that have come too late take turns to ask again. Otherwise each success would void all the others once more.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

use nordlicht_core::lock;
use nordlicht_core::message::admin::{Order, Subject};
use tokio::sync::OwnedMutexGuard;

type Queue = tokio::sync::Mutex<()>;

#[derive(Default)]
pub struct Turns(Mutex<HashMap<Subject, Weak<Queue>>>);

impl Turns {
    /// Waits for those on the same subject that asked before. A stop or a disarming waits for nobody.
    pub async fn take(&self, order: &Order) -> Option<OwnedMutexGuard<()>> {
        if order.halts() { None } else { Some(self.queue(order.subject()).lock_owned().await) }
    }

    fn queue(&self, subject: Subject) -> Arc<Queue> {
        let mut queues = lock(&self.0);
        queues.retain(|_, queue| queue.strong_count() > 0);
        let queue = queues.get(&subject).and_then(Weak::upgrade).unwrap_or_default();
        queues.insert(subject, Arc::downgrade(&queue));
        queue
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn an_order_waits_only_for_its_own_subject_and_a_disarming_for_nobody() {
        let turns = Turns::default();
        let take = |region, armed| turns.take(&Order::Arm { region: Some(region), armed }).now_or_never();
        let first = take(0, true);
        assert!(first.is_some() && take(0, true).is_none());
        assert!(take(1, true).is_some() && take(0, false).is_some());
        drop(first);
        assert!(take(0, true).is_some());
    }
}
