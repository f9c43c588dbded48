//! An S3-compatible object store as the [`Bucket`] of an [`Archive`].

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::TryStreamExt;
use nordlicht_runtime::{ArchiveConfig, ArchiveKey, NodeConfig};
use nordlicht_store::{Archive, Bucket};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{ClientOptions, ObjectStore, ObjectStoreExt, RetryConfig, WriteMultipart};
use tokio::runtime::Runtime;

/// S3 takes at most 10,000 parts, so an object may have 160 GB.
const PART_BYTES: u64 = 16 << 20;
const PARTS_IN_FLIGHT: usize = 3;

/// The node's archive, if the cluster has one. It asks the store nothing yet.
pub fn of_node(config: &NodeConfig) -> Result<Option<Archive>> {
    let open = |archive| open(archive, config.secrets.archive_key()?, &config.secrets.cluster());
    config.archive.as_ref().map(open).transpose()
}

/// Each cluster has a folder of its own in the bucket, so that two can't overwrite each other's files.
pub fn open(config: &ArchiveConfig, key: &ArchiveKey, cluster: &str) -> Result<Archive> {
    // It fails only if it has been done before.
    #[expect(deprecated, reason = "ring has no post-quantum key exchange, but builds without cmake")]
    rustls::crypto::ring::default_provider().install_default().ok();
    let place = config.place().map_err(anyhow::Error::msg)?;
    let options = ClientOptions::new()
        .with_allow_http(place.endpoint.starts_with("http://"))
        .with_connect_timeout(Duration::from_secs(3))
        .with_timeout(Duration::from_secs(60));
    // With a key given, it looks for no other: neither in the environment nor at a metadata service.
    let store = AmazonS3Builder::new()
        .with_client_options(options)
        .with_endpoint(place.endpoint)
        .with_bucket_name(place.bucket)
        .with_region(config.region.as_deref().unwrap_or("us-east-1"))
        .with_access_key_id(&key.id)
        .with_secret_access_key(&key.secret)
        .with_retry(RetryConfig {
            max_retries: 3,
            retry_timeout: Duration::from_secs(5),
            ..RetryConfig::default()
        })
        .build()
        .with_context(|| format!("cannot use the archive at {}", config.url))?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("archive")
        .enable_all()
        .build()?;
    let folder = Path::from(format!("{}/{cluster}", place.prefix));
    Ok(Archive(Arc::new(S3 { store, folder, runtime: Some(runtime) })))
}

struct S3 {
    store: AmazonS3,
    folder: Path,
    /// Always there, until the drop.
    runtime: Option<Runtime>,
}

impl S3 {
    fn wait<T>(&self, call: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        self.runtime.as_ref().expect("not dropped").block_on(call)
    }

    fn path(&self, name: &str) -> Path {
        self.folder.clone().join(name)
    }
}

impl Bucket for S3 {
    fn put(
        &self,
        name: &str,
        bytes: u64,
        source: &dyn Fn(Range<u64>) -> io::Result<Bytes>,
    ) -> io::Result<()> {
        self.wait(async {
            if bytes <= PART_BYTES {
                self.store.put(&self.path(name), source(0..bytes)?.into()).await?;
                return Ok(());
            }
            let upload = self.store.put_multipart(&self.path(name)).await?;
            let mut upload = WriteMultipart::new_with_chunk_size(upload, PART_BYTES as usize);
            let sent: io::Result<()> = async {
                for start in (0..bytes).step_by(PART_BYTES as usize) {
                    upload.wait_for_capacity(PARTS_IN_FLIGHT).await?;
                    upload.put(source(start..bytes.min(start + PART_BYTES))?);
                }
                Ok(())
            }
            .await;
            match sent {
                Ok(()) => Ok(upload.finish().await.map(drop)?),
                Err(error) => {
                    upload.abort().await.ok();
                    Err(error)
                }
            }
        })
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.wait(async { Ok(self.store.get_range(&self.path(name), range).await?) })
    }

    fn objects(&self) -> io::Result<Vec<(String, u64)>> {
        let listed = self.store.list(Some(&self.folder));
        let listed =
            listed.map_ok(|object| (object.location.filename().unwrap_or_default().to_owned(), object.size));
        self.wait(async { Ok(listed.try_collect().await?) })
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.wait(async { Ok(self.store.delete(&self.path(name)).await?) })
    }
}

impl Drop for S3 {
    /// A plain drop would wait, which panics inside another runtime.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
