//! The two calls on an object's versions, which `object_store` lacks. Its client sends and signs them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use nordlicht_store::HiddenVersion;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{HttpClient, HttpRequest, HttpRequestBody};
use reqwest::{Method, StatusCode, Url};
use serde::Deserialize;

pub struct Versions {
    pub client: HttpClient,
    pub bucket: Url,
    pub region: String,
    pub credentials: AwsCredentialProvider,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    #[serde(default)]
    version: Vec<Entry>,
    #[serde(default)]
    delete_marker: Vec<Entry>,
    is_truncated: bool,
    #[serde(default)]
    next_key_marker: String,
    #[serde(default)]
    next_version_id_marker: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Entry {
    key: String,
    version_id: String,
    is_latest: bool,
    last_modified: jiff::Timestamp,
}

impl Versions {
    /// The versions of the deleted objects in `folder`, which ends with a slash.
    pub async fn hidden(&self, folder: &str) -> io::Result<Vec<HiddenVersion>> {
        let (mut versions, mut deleted) = (Vec::new(), BTreeMap::new());
        let (mut after, mut seen) = (None::<[String; 2]>, BTreeSet::new());
        loop {
            let mut url = self.bucket.clone();
            let markers = ["key-marker", "version-id-marker"].into_iter().zip(after.iter().flatten());
            url.query_pairs_mut()
                .extend_pairs([("versions", ""), ("prefix", folder)])
                .extend_pairs(markers.filter(|(_, marker)| !marker.is_empty()));
            let body = match self.call(Method::GET, url).await {
                // A store without this call keeps no versions.
                Err(error) if error.kind() == io::ErrorKind::Unsupported => return Ok(Vec::new()),
                body => body?,
            };
            let page: Page = quick_xml::de::from_reader(&body[..]).map_err(io::Error::other)?;
            versions.extend(page.version.into_iter().filter(|version| !version.is_latest));
            let markers = page.delete_marker.into_iter().filter(|marker| marker.is_latest);
            deleted.extend(markers.map(|marker| (marker.key, marker.last_modified.as_millisecond())));
            if !page.is_truncated {
                break;
            }
            if !seen.insert(after.insert([page.next_key_marker, page.next_version_id_marker]).clone()) {
                return Err(io::Error::other("the store's listing goes in a circle"));
            }
        }
        let hidden = versions.into_iter().filter_map(|Entry { key, version_id, .. }| {
            let name = key.strip_prefix(folder).filter(|name| !name.contains('/'))?.to_owned();
            Some(HiddenVersion { name, id: version_id, deleted_ms: (*deleted.get(&key)?).try_into().ok()? })
        });
        Ok(hidden.collect())
    }

    pub async fn erase(&self, folder: &str, version: &HiddenVersion) -> io::Result<()> {
        let mut url = self.bucket.clone();
        url.path_segments_mut()
            .expect("an HTTP URL has a path")
            .extend(folder.split_terminator('/'))
            .push(&version.name);
        url.query_pairs_mut().append_pair("versionId", &version.id);
        self.call(Method::DELETE, url).await.map(drop)
    }

    async fn call(&self, method: Method, url: Url) -> io::Result<Bytes> {
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.method_mut() = method;
        // A signature has a space as %20, and a form has it as a plus.
        let query = url.query().unwrap_or_default().replace('+', "%20");
        let address = format!("{}{}?{query}", url.origin().ascii_serialization(), url.path());
        *request.uri_mut() = address.parse().map_err(io::Error::other)?;
        let credential = self.credentials.get_credential().await?;
        AwsAuthorizer::new(&credential, "s3", &self.region).try_authorize(&mut request, None)?;
        let response = self.client.execute(request).await.map_err(io::Error::other)?;
        let kind = match response.status() {
            status if status.is_success() => {
                return response.into_body().bytes().await.map_err(io::Error::other);
            }
            StatusCode::NOT_FOUND => io::ErrorKind::NotFound,
            StatusCode::NOT_IMPLEMENTED => io::ErrorKind::Unsupported,
            _ => io::ErrorKind::Other,
        };
        Err(io::Error::new(kind, format!("the store answered {}", response.status())))
    }
}
