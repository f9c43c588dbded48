//! Where the keys for a bucket come from. The library fetches and renews those of a role.

use anyhow::{Context, Result};
use nordlicht_runtime::ArchiveKey;
use object_store::aws::AmazonS3Builder;

/// Each way to a key, by the variables that it needs. The first that has them all is taken.
///
/// Every address that is asked comes from a variable. Left to itself, the library would try the machine's metadata service.
const WAYS: [&[&str]; 4] = [
    &["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"],
    &["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"],
    &["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN", "AWS_ENDPOINT_URL_STS"],
    &["AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"],
];

/// Has the builder sign with `key`, or else with what the `environment` leads to.
pub fn sign(
    builder: AmazonS3Builder,
    key: Option<&ArchiveKey>,
    environment: impl Fn(&str) -> Option<String>,
) -> Result<AmazonS3Builder> {
    if let Some(key) = key {
        return Ok(builder.with_access_key_id(&key.id).with_secret_access_key(&key.secret));
    }
    let given = |&name| Some((name, environment(name)?.trim().to_owned())).filter(|it| !it.1.is_empty());
    let way = WAYS.iter().find_map(|names| names.iter().map(given).collect::<Option<Vec<_>>>());
    let way = way.with_context(|| {
        let ways = Vec::from_iter(WAYS[1..].iter().map(|names| names.join(" and ")));
        format!("the bucket needs a key; set {}", ways.join(", or "))
    })?;
    way.into_iter().try_fold(builder, |builder, (name, value): (&str, _)| {
        Ok(builder.with_config(name.to_ascii_lowercase().parse()?, value))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with(names: &[&str]) -> Result<AmazonS3Builder> {
        sign(AmazonS3Builder::new(), None, |name| names.contains(&name).then(|| format!("{name}\n")))
    }

    #[test]
    fn each_way_reaches_the_library_whole_and_half_of_one_is_refused() {
        for names in WAYS {
            let builder = with(names).unwrap();
            for name in names {
                let found = builder.get_config_value(&name.to_ascii_lowercase().parse().unwrap());
                assert_eq!(found.as_deref(), Some(*name));
            }
        }
        for names in &WAYS[1..] {
            let error = with(&names[..names.len() - 1]).unwrap_err();
            assert!(error.to_string().contains("needs a key"), "{error}");
        }
    }
}
