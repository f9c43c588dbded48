//! `nordlicht iec104`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::value_parser;
use jiff::tz::TimeZone;
use nordlicht_api::Target;
use nordlicht_api::client::crypto;
use nordlicht_runtime::Listener;
use nordlicht_runtime::{println, start_logging};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{RootCertStore, ServerConfig};
use tokio_rustls::TlsAcceptor;

use crate::cluster::Cluster;
use crate::link::Timing;
use crate::points::Points;
use crate::station::Station;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Serve a control room as an IEC 60870-5-104 station
    Iec104(Options),
}

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: Target,
    /// Without TLS it must be on loopback
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:2404")]
    listen: SocketAddr,
    /// The station's common address
    #[arg(long, value_name = "NUMBER", default_value_t = 1, value_parser = value_parser!(u16).range(1..65_535))]
    station: u16,
    /// Print the point list as CSV, and exit
    #[arg(long)]
    points: bool,
    /// Use this point list, in the form that --points prints
    #[arg(long, value_name = "FILE")]
    point_list: Option<PathBuf>,
    /// How long a setpoint lasts, unless another follows
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = value_parser!(u32).range(1..=86_400))]
    hold_s: u32,
    // It halves the round trips of a setpoint. It is off because one stray frame could then move a region. Turn it on
    // for a load-frequency controller that can't select. journal/iec104.md
    /// Also take setpoints that were not selected. Arming and the stop must always be
    #[arg(long)]
    direct_setpoints: bool,
    /// How many frames the station sends before it waits for an acknowledgement
    #[arg(long, value_name = "FRAMES", default_value_t = Timing::STANDARD.k, value_parser = value_parser!(u16).range(1..=32_767))]
    k: u16,
    /// After how many frames it acknowledges
    #[arg(long, value_name = "FRAMES", default_value_t = Timing::STANDARD.w, value_parser = value_parser!(u16).range(1..=32_767))]
    w: u16,
    /// How long it waits for an acknowledgement
    #[arg(long, value_name = "SECONDS", default_value_t = Timing::STANDARD.t1.as_secs(), value_parser = value_parser!(u64).range(1..=255))]
    t1: u64,
    /// How long its own acknowledgement may wait
    #[arg(long, value_name = "SECONDS", default_value_t = Timing::STANDARD.t2.as_secs(), value_parser = value_parser!(u64).range(1..=255))]
    t2: u64,
    /// After how long a silence it tests the link
    #[arg(long, value_name = "SECONDS", default_value_t = Timing::STANDARD.t3.as_secs(), value_parser = value_parser!(u64).range(1..=172_800))]
    t3: u64,
    /// The time zone of all time tags, such as Europe/Oslo. Etc/GMT-1 is its winter time all year
    #[arg(long, default_value = "UTC", value_parser = TimeZone::get)]
    zone: TimeZone,
    /// The station's certificate chain, in PEM
    #[arg(long, value_name = "FILE", requires_all = ["tls_key", "tls_client_ca"])]
    tls_cert: Option<PathBuf>,
    /// Its private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// The authorities that sign the control room's certificates, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_client_ca: Option<PathBuf>,
    // It serves control rooms that have no TLS. It is off because the protocol has no login. Turn it on only in a
    // closed network or behind a VPN. journal/iec104.md
    /// Listen beyond loopback without TLS. Whoever can connect can then steer and stop the fleet
    #[arg(long, conflicts_with = "tls_cert")]
    without_tls: bool,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let Self::Iec104(options) = self;
        if options.points {
            println!("{}", options.point_list()?.to_csv());
            return Ok(ExitCode::SUCCESS);
        }
        let (tls, listen) = (options.tls()?, options.listen);
        ensure!(
            tls.is_some() || options.without_tls || listen.ip().is_loopback(),
            "anyone who reaches {listen} could steer the fleet; give --tls-cert, --tls-key and --tls-client-ca, \
             or --without-tls in a closed network"
        );
        let timing = options.timing()?;
        let mut station = Station::new(options.station, options.point_list()?, options.direct_setpoints);
        (station.timing, station.zone) = (timing, options.zone);
        let cluster = Cluster { client: options.cluster.client()?, hold_s: options.hold_s };
        start_logging();
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let listener = Listener::bind(listen, crate::server::MAX_HANDSHAKES)
                .with_context(|| format!("cannot listen on {listen}"))?;
            tracing::info!("station {} listens on {}", options.station, listener.local_addr()?);
            crate::server::run(listener, tls, station, cluster).await
        })
    }
}

impl Options {
    fn timing(&self) -> Result<Timing> {
        let Self { k, w, t1, t2, t3, .. } = *self;
        ensure!(w <= k, "--w ({w}) may not exceed --k ({k}), or a link with the same values waits for t2");
        ensure!(
            t2 < t1,
            "--t2 ({t2}) must be less than --t1 ({t1}), or a link with the same values is closed"
        );
        let [t1, t2, t3] = [t1, t2, t3].map(Duration::from_secs);
        Ok(Timing { k, w, t1, t2, t3 })
    }

    fn point_list(&self) -> Result<Points> {
        let Some(path) = &self.point_list else {
            let regions = self.cluster.client()?.regions();
            let regions = regions.context("the default point list needs the cluster's regions")?;
            return Ok(Points::default_for(regions.iter().map(|region| region.window.id)));
        };
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        Points::from_csv(&bytes).map_err(|bad| {
            let lines = String::from_iter(bad.lines.iter().map(|line| format!("\n  {line}")));
            anyhow!("{}: {}{lines}", path.display(), bad.cause)
        })
    }

    fn tls(&self) -> Result<Option<TlsAcceptor>> {
        let (Some(chain), Some(key), Some(authorities)) =
            (&self.tls_cert, &self.tls_key, &self.tls_client_ca)
        else {
            return Ok(None);
        };
        let mut roots = RootCertStore::empty();
        for authority in certificates(authorities)? {
            roots.add(authority).with_context(|| authorities.display().to_string())?;
        }
        let private = PrivateKeyDer::from_pem_file(key)
            .with_context(|| format!("no private key in {}", key.display()))?;
        let config = ServerConfig::builder_with_provider(crypto())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(
                WebPkiClientVerifier::builder_with_provider(roots.into(), crypto()).build()?,
            )
            .with_single_cert(certificates(chain)?, private)
            .with_context(|| format!("cannot use {} with {}", chain.display(), key.display()))?;
        Ok(Some(Arc::new(config).into()))
    }
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let found = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let found = found.with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(!found.is_empty(), "{} holds no certificate in PEM", path.display());
    Ok(found)
}
