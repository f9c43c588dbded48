//! A client that is made from a cluster's folder goes by the aggregators and authorities that the folder has now.

use std::path::Path;
use std::sync::{Arc, Mutex};

use nordlicht_runtime::PresentDir;

use super::{Bearer, Client};

pub struct Folder {
    dir: Arc<PresentDir>,
    /// The authorities that were last read, and a client that trusts them and has no folder.
    last: Mutex<(String, Client)>,
}

impl Client {
    /// A client for the cluster whose files are in `dir`, which makes its own tokens in the name of the local user.
    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        let dir = Arc::new(PresentDir::open(dir)?);
        let (bearer, now) = (Bearer::maker(dir.clone())?.into(), dir.get());
        let authorities = now.api_authorities_pem();
        let client = Self::with(now.api_urls(), bearer, Some(&authorities))?;
        let folder = Folder { dir, last: Mutex::new((authorities, client.clone())) };
        Ok(Self { folder: Some(folder.into()), ..client })
    }

    /// The client that is to make the next request.
    pub(super) fn up_to_date(&self) -> Self {
        let Some(folder) = &self.folder else { return self.clone() };
        let mut last = folder.last.lock().expect("making a client doesn't panic");
        let dir = folder.dir.get();
        let (urls, authorities) = (dir.api_urls(), dir.api_authorities_pem());
        if (*urls != *last.1.urls || authorities != last.0)
            && let Ok(client) = Self::with(urls, self.bearer.clone(), Some(&authorities))
        {
            *last = (authorities, Self { dates: self.dates.clone(), ..client });
        }
        last.1.clone()
    }
}
