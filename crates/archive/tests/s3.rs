//! The bucket against a real server. Run it with `.ci/with-archive cargo test -p nordlicht-archive -- --ignored`.

use std::io::ErrorKind;
use std::ops::Range;

use bytes::Bytes;
use nordlicht_runtime::{ArchiveConfig, ArchiveKey};
use nordlicht_store::{Archive, is_damage};

fn archive(cluster: &str, spoil: impl Fn(&mut ArchiveConfig, &mut ArchiveKey)) -> Archive {
    let [id, secret] = ArchiveKey::VARIABLES.map(|name| std::env::var(name).unwrap());
    let url = format!("{}/s3-test", std::env::var("NORDLICHT_ARCHIVE_URL").unwrap());
    let (mut config, mut key) = (ArchiveConfig::at(url), ArchiveKey { id, secret });
    spoil(&mut config, &mut key);
    nordlicht_archive::open(&config, Some(&key), cluster).unwrap()
}

fn pattern(range: Range<u64>) -> std::io::Result<Bytes> {
    Ok(range.map(|at| (at % 251) as u8).collect())
}

#[test]
#[ignore = "needs an object store"]
fn objects_of_any_size_come_back_and_stay_in_their_clusters_folder() {
    let (ours, theirs) = (archive("a", |_, _| ()).0, archive("ab", |_, _| ()).0);
    theirs.put("other", 1, &pattern).unwrap();
    archive("a/copy", |_, _| ()).0.put("small", 1, &pattern).unwrap();
    for (name, bytes) in [("small", 1000), ("large", 40 << 20)] {
        ours.put(name, bytes, &pattern).unwrap();
        assert_eq!(ours.objects("").unwrap(), [(name.to_owned(), bytes)]);
        assert_eq!([name, "none"].map(|name| ours.size(name).unwrap()), [bytes, 0]);
        for range in [0..bytes, bytes - 12..bytes] {
            assert!(ours.get(name, range.clone()).unwrap() == pattern(range).unwrap());
        }
        ours.delete(name).unwrap();
        assert_eq!(ours.get(name, 0..1).unwrap_err().kind(), ErrorKind::NotFound);
    }
    let breaks = |range: Range<u64>| {
        if range.start > 20 << 20 { Err(ErrorKind::Other.into()) } else { pattern(range) }
    };
    assert!(ours.put("broken", 40 << 20, &breaks).is_err());
    assert_eq!(ours.objects("").unwrap(), []);
}

#[test]
#[ignore = "needs an object store"]
fn a_wrong_key_or_bucket_is_an_error_and_not_an_empty_archive() {
    let wrong_key = archive("a", |_, key| key.secret.push('x'));
    let wrong_bucket = archive("a", |config, _| config.url = config.url.replace("/s3-test", "-typo"));
    assert!(wrong_bucket.0.objects("").is_err());
    assert!(!is_damage(&wrong_key.0.objects("").unwrap_err()) && wrong_key.0.put("x", 1, &pattern).is_err());
}

#[test]
#[ignore = "needs an object store"]
fn the_versions_of_deleted_objects_are_listed_and_erased() {
    let [ours, theirs] = ["a b", "a b/copy"].map(|cluster| {
        archive(cluster, |config, _| config.url = config.url.replace("/s3-test", "-versioned/s3-test")).0
    });
    // More than a page of the listing.
    for (bucket, name, versions) in [(&ours, "gone", 1001), (&ours, "kept", 2), (&theirs, "gone", 1)] {
        (0..versions).for_each(|_| bucket.put(name, 10, &pattern).unwrap());
    }
    [&ours, &theirs].iter().for_each(|bucket| bucket.delete("gone").unwrap());
    let hidden = ours.hidden_versions().unwrap();
    assert_eq!(hidden.len(), 1001);
    assert!(hidden.iter().all(|version| version.name == "gone" && version.deleted_ms > 1_700_000_000_000));

    hidden.iter().for_each(|version| ours.erase(version).unwrap());
    assert_eq!([&ours, &theirs].map(|bucket| bucket.hidden_versions().unwrap().len()), [0, 1]);
    assert_eq!(ours.objects("").unwrap(), [("kept".to_owned(), 10)]);
    assert_eq!(archive("a", |_, _| ()).0.hidden_versions().unwrap(), []);
}
