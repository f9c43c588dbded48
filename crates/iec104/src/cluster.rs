//! The station's side of the API. Every call here blocks, and so has a thread of its own.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use nordlicht_api::client::{Client, Error, Ticket};
use nordlicht_api::reply::{Granted, Region, Settings};
use nordlicht_api::request::Stream;
use tokio::sync::mpsc::Sender;

use crate::points::Control;
use crate::station::{Order, Outcome, Subject};

/// Twice for each window.
const REGIONS_EVERY: Duration = Duration::from_millis(100);
const SETTINGS_EVERY: Duration = Duration::from_millis(250);

pub enum News {
    /// With the time at which it was asked for.
    Regions(Instant, Vec<Region>),
    Settings(Instant, Settings),
    Outcome(Subject, Outcome),
}

#[derive(Clone)]
pub struct Cluster {
    pub client: Client,
    /// How long a setpoint lasts.
    pub hold_s: u32,
}

impl Cluster {
    /// Until nobody takes the news.
    pub fn watch(&self, news: &Sender<News>) {
        self.poll("windows", REGIONS_EVERY, news, |client, asked| {
            Ok(News::Regions(asked, client.regions()?))
        });
        self.poll("settings", SETTINGS_EVERY, news, |client, asked| {
            Ok(News::Settings(asked, client.get("/v1/settings")?))
        });
    }

    fn poll(
        &self,
        what: &'static str,
        pause: Duration,
        news: &Sender<News>,
        ask: fn(&Client, Instant) -> Result<News, Error>,
    ) {
        let (client, news, mut was_well) = (self.client.clone(), news.clone(), true);
        thread::spawn(move || {
            while !news.is_closed() {
                let reply = ask(&client, Instant::now());
                match (&reply, std::mem::replace(&mut was_well, reply.is_ok())) {
                    (Err(error), true) => tracing::warn!("can't get the cluster's {what}: {error}"),
                    (Ok(_), false) => tracing::info!("getting the cluster's {what} again"),
                    _ => {}
                }
                reply.map(|reply| news.blocking_send(reply)).ok();
                thread::sleep(pause);
            }
        });
    }

    pub fn give(&self, order: Order, news: &Sender<News>) {
        let (cluster, news) = (self.clone(), news.clone());
        thread::spawn(move || {
            let Order { subject: subject @ (control, region), value, .. } = order;
            let outcome = match cluster.carry_out(&order) {
                Ok(Granted { map_version, warnings, .. }) => {
                    warnings.iter().for_each(|warning| tracing::warn!(region, value, "{warning}"));
                    tracing::info!(?control, region, value, map_version, "carried out");
                    Outcome::Done
                }
                Err(error) => {
                    tracing::warn!(?control, region, value, "not confirmed: {error}");
                    Outcome::Failed
                }
            };
            news.blocking_send(News::Outcome(subject, outcome)).ok();
        });
    }

    /// Only the reply to a setpoint has more than a map version.
    fn carry_out(&self, order: &Order) -> anyhow::Result<Granted> {
        let post = |path: &str, body: &[u8]| {
            Ok(self.client.post_as(&Ticket::at(order.date), path, "application/json", body)?)
        };
        let region = format!("/v1/regions/{}", order.subject.1.unwrap_or_default());
        match (order.subject.0, order.value != 0.0) {
            (Control::Stop, true) => post("/v1/emergency-stop", b""),
            (Control::Stop, false) => post("/v1/resume", b""),
            (Control::Arm, true) => post(&format!("{region}/arm"), b""),
            (Control::Arm, false) => post(&format!("{region}/disarm"), b""),
            (Control::Setpoint, _) => {
                let hold_s = order.hold_left_s(self.hold_s, Instant::now());
                let setpoint =
                    Stream { mw: order.value, hold_s: hold_s.context("it has lapsed while it waited")? };
                post(&format!("{region}/stream"), &serde_json::to_vec(&setpoint).expect("numbers are JSON"))
            }
        }
    }
}
