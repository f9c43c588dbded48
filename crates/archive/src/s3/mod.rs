//! An S3-compatible object store as the [`Bucket`] of an [`Archive`].

mod credentials;
mod versions;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use nordlicht_runtime::{ArchiveConfig, ArchiveKey, NodeConfig, Secrets};
use nordlicht_store::{Archive, Bucket, HiddenVersion};
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::client::{HttpConnector, ReqwestConnector};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{BackoffConfig, ClientOptions, Error, ObjectStoreExt, RetryConfig};
use tokio::runtime::Runtime;

use self::versions::Versions;

/// S3 takes at most 10,000 parts, so an object may have 160 GB.
const PART_BYTES: u64 = 16 << 20;
const PARTS_IN_FLIGHT: usize = 3;
/// For each request of an upload, however long its tries take. The pauses between them add up to about 5 s.
const UPLOAD_RETRIES: usize = 6;
/// For the next bytes of an answer, and at first for a whole part of an upload.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// The patience with a part doubles whenever it runs out, at most this often. That is enough for 100 kbit/s.
const MOST_DOUBLINGS: u64 = 7;

/// The node's archive, if the cluster has one. It asks the store nothing yet.
pub fn of_node(config: &NodeConfig) -> Result<Option<Archive>> {
    config.archive.as_ref().map(|archive| of_cluster(archive, &config.secrets)).transpose()
}

/// Each cluster has a folder of its own in the bucket, so that two can't overwrite each other's files.
pub fn of_cluster(config: &ArchiveConfig, secrets: &Secrets) -> Result<Archive> {
    let key = (!config.key_from_environment).then(|| secrets.archive_key()).transpose()?;
    open(config, key, &secrets.cluster())
}

/// The objects in a `folder` below the URL, which may be empty. Without a `key`, the environment must lead to one.
pub fn open(config: &ArchiveConfig, key: Option<&ArchiveKey>, folder: &str) -> Result<Archive> {
    open_with(SILENCE_TIMEOUT, config, key, folder)
}

fn open_with(
    patience: Duration,
    config: &ArchiveConfig,
    key: Option<&ArchiveKey>,
    folder: &str,
) -> Result<Archive> {
    // It fails only if it has been done before.
    #[expect(deprecated, reason = "ring has no post-quantum key exchange, but builds without cmake")]
    rustls::crypto::ring::default_provider().install_default().ok();
    let place = config.place().map_err(anyhow::Error::msg)?;
    let mut options =
        ClientOptions::new().with_connect_timeout(Duration::from_secs(3)).with_timeout_disabled();
    if place.endpoint.starts_with("http://") {
        // Plain text stays on this machine. Only naming a proxy, here for no host, turns off the environment's.
        options = options
            .with_allow_http(true)
            // A bare image has none, and only a role's keys may have to be fetched by TLS.
            .with_no_system_certificates(key.is_some())
            .with_proxy_url(place.endpoint)
            .with_proxy_excludes("*,0.0.0.0/0,::/0");
    }
    let region = config.region.as_deref().unwrap_or("us-east-1");
    let builder = AmazonS3Builder::new()
        .with_endpoint(place.endpoint)
        .with_bucket_name(place.bucket)
        .with_region(region)
        // A bucket with Object Lock takes no upload without one. The signature has this hash already.
        .with_checksum_algorithm(Checksum::SHA256)
        // Some stores lack the bulk call, and an odd answer to it panics in the library.
        .with_disable_bulk_delete(true);
    let unusable = || format!("cannot use the bucket at {}", config.url);
    let reading = options.clone().with_read_timeout(patience);
    let store = credentials::sign(builder.clone(), key, |name| std::env::var(name).ok())?
        .with_client_options(reading.clone())
        .with_retry(RetryConfig {
            max_retries: 3,
            retry_timeout: Duration::from_secs(5),
            ..RetryConfig::default()
        })
        .build()
        .with_context(unusable)?;
    // The wait for an answer includes the sending of its request, so `S3::send` times uploads, with their retries.
    let backoff = BackoffConfig { init_backoff: patience / 200, max_backoff: patience / 15, base: 2.0 };
    let uploads = builder
        .with_credentials(store.credentials().clone())
        .with_client_options(options)
        .with_retry(RetryConfig { max_retries: UPLOAD_RETRIES, retry_timeout: Duration::MAX, backoff })
        .build()
        .with_context(unusable)?;
    let versions = Versions {
        client: ReqwestConnector::default().connect(&reading)?,
        bucket: format!("{}/{}", place.endpoint, place.bucket).parse()?,
        region: region.to_owned(),
        credentials: store.credentials().clone(),
    };
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("archive")
        .enable_all()
        .build()?;
    let folder = Path::from(format!("{}/{folder}", place.prefix));
    Ok(Archive(Arc::new(S3 {
        store,
        uploads,
        versions,
        folder,
        patience,
        doublings: AtomicU64::new(0),
        runtime: Some(runtime),
    })))
}

struct S3 {
    store: AmazonS3,
    uploads: AmazonS3,
    versions: Versions,
    folder: Path,
    patience: Duration,
    doublings: AtomicU64,
    /// Always there, until the drop.
    runtime: Option<Runtime>,
}

impl S3 {
    fn wait<T>(&self, call: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        self.runtime.as_ref().expect("not dropped").block_on(call)
    }

    /// One request of an upload. A slow link can't be told from a stalled one, so the next try gets longer.
    async fn send<T>(&self, request: impl Future<Output = object_store::Result<T>>) -> io::Result<T> {
        let doublings = self.doublings.load(Relaxed);
        let limit = self.patience * (1 << doublings);
        tokio::time::timeout(limit, request).await.map_or_else(
            |_| {
                self.doublings.store(MOST_DOUBLINGS.min(doublings + 1), Relaxed);
                Err(io::Error::new(
                    io::ErrorKind::TimedOut,
                    format!("a part of an upload took over {limit:?}"),
                ))
            },
            |outcome| Ok(outcome?),
        )
    }

    async fn upload(
        &self,
        path: &Path,
        bytes: u64,
        source: &dyn Fn(Range<u64>) -> io::Result<Bytes>,
    ) -> io::Result<()> {
        if bytes <= PART_BYTES {
            return self.send(self.uploads.put(path, source(0..bytes)?.into())).await.map(drop);
        }
        let mut upload = self.send(self.uploads.put_multipart(path)).await?;
        let parts = futures_util::stream::iter((0..bytes).step_by(PART_BYTES as usize)).map(|start| {
            let part = source(start..bytes.min(start + PART_BYTES)).map(|part| upload.put_part(part.into()));
            async { self.send(part?).await }
        });
        let outcome = match parts.buffer_unordered(PARTS_IN_FLIGHT).try_collect::<()>().await {
            Ok(()) => self.send(upload.complete()).await.map(drop),
            failed => failed,
        };
        if outcome.is_err() {
            tokio::time::timeout(self.patience, upload.abort()).await.ok();
        }
        outcome
    }

    fn path(&self, name: &str) -> Path {
        Path::from(format!("{}/{name}", self.folder))
    }
}

impl Bucket for S3 {
    fn put(
        &self,
        name: &str,
        bytes: u64,
        source: &dyn Fn(Range<u64>) -> io::Result<Bytes>,
    ) -> io::Result<()> {
        let began = Instant::now();
        self.wait(self.upload(&self.path(name), bytes, source))?;
        if began.elapsed() < self.patience / 4 && bytes > PART_BYTES {
            self.doublings.store(0, Relaxed);
        }
        Ok(())
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.wait(async { Ok(self.store.get_range(&self.path(name), range).await?) })
    }

    /// Those in subfolders that the prefix doesn't name are not the cluster's, whatever their names.
    fn objects(&self, prefix: &str) -> io::Result<Vec<(String, u64)>> {
        let folder = String::from_iter(self.folder.parts().map(|part| format!("{}/", part.as_ref())));
        let (prefix, mut objects, mut page_token) = (format!("{folder}{prefix}"), Vec::new(), None);
        let mut seen_tokens = BTreeSet::new();
        loop {
            let options =
                PaginatedListOptions { delimiter: Some("/".into()), page_token, ..Default::default() };
            let page = self.wait(async { Ok(self.store.list_paginated(Some(&prefix), options).await?) })?;
            objects.extend(page.result.objects.into_iter().filter_map(|object| {
                let path = object.location.as_ref();
                path.strip_prefix(&prefix).filter(|rest| !rest.contains('/'))?;
                Some((path[folder.len()..].to_owned(), object.size))
            }));
            // Some stores end a listing with an empty token.
            page_token = page.page_token.filter(|token| !token.is_empty());
            let Some(token) = &page_token else { return Ok(objects) };
            if !seen_tokens.insert(token.clone()) {
                return Err(io::Error::other("the store's listing goes in a circle"));
            }
        }
    }

    /// A gateway's key need not allow listing, and S3 answers such a key with 403 for a missing object.
    fn size(&self, name: &str) -> io::Result<u64> {
        self.wait(async {
            match self.store.head(&self.path(name)).await {
                Err(Error::NotFound { .. } | Error::PermissionDenied { .. }) => Ok(0),
                found => Ok(found?.size),
            }
        })
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.wait(async { Ok(self.store.delete(&self.path(name)).await?) })
    }

    fn hidden_versions(&self) -> io::Result<Vec<HiddenVersion>> {
        self.wait(self.versions.hidden(&format!("{}/", self.folder)))
    }

    fn erase(&self, version: &HiddenVersion) -> io::Result<()> {
        self.wait(self.versions.erase(self.folder.as_ref(), version))
    }
}

impl Drop for S3 {
    /// A plain drop would wait, which panics inside another runtime.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests;
