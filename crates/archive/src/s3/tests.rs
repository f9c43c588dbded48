//! Against a scripted server on loopback.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::Command;

use super::*;

/// It answers each request by its head, which has the first line and then the headers.
fn serve(answer: impl Fn(&str) -> String + Send + Sync + 'static) -> String {
    serve_with_status(move |request| (200, answer(request)))
}

fn serve_with_status(answer: impl Fn(&str) -> (u16, String) + Send + Sync + 'static) -> String {
    let (listener, answer) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(answer));
    let url = format!("http://{}", listener.local_addr().unwrap());
    let talk = move |stream: std::net::TcpStream| -> io::Result<()> {
        let mut reader = BufReader::new(&stream);
        let head: Vec<_> =
            (&mut reader).lines().map_while(Result::ok).take_while(|it| !it.is_empty()).collect();
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        io::copy(&mut reader.take(length.unwrap_or(0)), &mut io::sink())?;
        let (status, body) = answer(&head.join("\n"));
        let head = format!(
            "HTTP/1.1 {status} X\r\nETag: \"0\"\r\nConnection: close\r\nContent-Length: {}",
            body.len()
        );
        write!(&stream, "{head}\r\n\r\n{body}")
    };
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let talk = talk.clone();
            std::thread::spawn(move || talk(stream));
        }
    });
    url
}

fn bucket(url: &str, patience: Duration) -> Arc<dyn Bucket> {
    let key = ArchiveKey { id: "id".into(), secret: "secret".into() };
    open_with(patience, &ArchiveConfig::at(format!("{url}/bucket")), Some(&key), "grid").unwrap().0
}

fn put(bucket: &dyn Bucket) -> io::Result<()> {
    bucket.put("x", 1, &|_| Ok(Bytes::from_static(b"x")))
}

fn page(keys: &[&str], next: Option<&str>) -> String {
    let entry = |key| {
        format!(
            "<Contents><Key>{key}</Key><Size>1</Size><LastModified>2024-01-01T00:00:00Z</LastModified></Contents>"
        )
    };
    let next = next.map(|token| format!("<NextContinuationToken>{token}</NextContinuationToken>"));
    format!(
        "<ListBucketResult>{}{}</ListBucketResult>",
        String::from_iter(keys.iter().map(entry)),
        next.unwrap_or_default()
    )
}

#[test]
fn an_object_in_a_subfolder_is_not_listed() {
    let url = serve(|_| page(&["grid/a", "grid/copy/a", "grid/copy/b"], None));
    assert_eq!(bucket(&url, SILENCE_TIMEOUT).objects("").unwrap(), [("a".to_owned(), 1)]);
}

#[test]
fn a_listing_goes_past_an_empty_page_and_ends_at_an_empty_token() {
    let url = serve(|request| match request {
        _ if request.contains("token=two") => page(&[], Some("three")),
        _ if request.contains("token=three") => page(&["grid/b"], Some("")),
        _ => page(&["grid/a"], Some("two")),
    });
    assert_eq!(
        bucket(&url, SILENCE_TIMEOUT).objects("").unwrap(),
        [("a".to_owned(), 1), ("b".to_owned(), 1)]
    );
}

#[test]
fn a_listing_that_repeats_its_token_is_an_error() {
    let url = serve(|_| page(&["grid/a"], Some("again")));
    assert!(bucket(&url, SILENCE_TIMEOUT).objects("").unwrap_err().to_string().contains("circle"));
}

#[test]
fn a_missing_object_has_no_size_for_a_key_that_may_not_list_and_an_outage_is_an_error() {
    let size =
        |status| bucket(&serve_with_status(move |_| (status, String::new())), SILENCE_TIMEOUT).size("x").ok();
    assert_eq!([404, 403, 503].map(size), [Some(0), Some(0), None]);
}

#[test]
fn an_object_that_may_not_be_read_is_not_called_missing() {
    let url = serve_with_status(|_| (403, String::new()));
    assert_eq!(bucket(&url, SILENCE_TIMEOUT).get("x", 0..1).unwrap_err().kind(), io::ErrorKind::Other);
}

#[test]
fn an_upload_fails_if_its_completion_has_an_error_under_status_200() {
    let url = serve(|request| {
        match request {
            _ if request.contains("?uploads") => {
                "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"
            }
            _ if request.starts_with("POST") => "<Error><Code>InternalError</Code></Error>",
            _ => "",
        }
        .to_owned()
    });
    let zeros = |range: Range<u64>| Ok(vec![0; (range.end - range.start) as usize].into());
    assert!(bucket(&url, SILENCE_TIMEOUT / 6).put("x", PART_BYTES + 1, &zeros).is_err());
}

#[test]
fn a_deletion_does_not_use_the_bulk_call_whose_odd_answer_would_panic() {
    let odd = "<DeleteResult><Error><Key></Key><Code>InternalError</Code><Message>no</Message></Error></DeleteResult>";
    let url =
        serve(move |request| if request.starts_with("DELETE /bucket/grid/x ") { "" } else { odd }.to_owned());
    bucket(&url, SILENCE_TIMEOUT).delete("x").unwrap();
}

#[test]
fn an_upload_that_is_too_slow_gets_longer_at_each_try() {
    let url = serve(|_| {
        std::thread::sleep(Duration::from_millis(300));
        String::new()
    });
    let bucket = bucket(&url, Duration::from_millis(100));
    assert_eq!(put(&*bucket).unwrap_err().kind(), io::ErrorKind::TimedOut);
    assert!((0..MOST_DOUBLINGS).any(|_| put(&*bucket).is_ok()));
}

#[test]
fn an_upload_has_a_checksum_and_outlasts_slow_refusals_and_quick_ones() {
    let tries = AtomicU64::new(0);
    let url = serve_with_status(move |request| match tries.fetch_add(1, Relaxed) {
        _ if !request.contains("x-amz-checksum-sha256: ") => (400, String::new()),
        0 => {
            // Longer than reads are retried for.
            std::thread::sleep(Duration::from_millis(5200));
            (503, "SlowDown".into())
        }
        1..5 => (503, "SlowDown".into()),
        _ => (200, String::new()),
    });
    put(&*bucket(&url, SILENCE_TIMEOUT)).unwrap();
}

#[test]
fn a_key_that_has_expired_is_fetched_anew() {
    const STORE: &str = "NORDLICHT_TEST_STORE";
    if let Ok(url) = std::env::var(STORE) {
        let bucket = open(&ArchiveConfig::at(format!("{url}/bucket")), None, "grid").unwrap().0;
        return (0..2).for_each(|_| put(&*bucket).unwrap());
    }
    let issued = AtomicU64::new(0);
    let issuer = serve(move |_| {
        let (token, expiry) = (issued.fetch_add(1, Relaxed), "2020-01-01T00:00:00Z");
        format!(
            r#"{{"AccessKeyId": "id", "SecretAccessKey": "secret", "Token": "{token}", "Expiration": "{expiry}"}}"#
        )
    });
    let (seen, tokens) = std::sync::mpsc::channel();
    let store = serve(move |request| {
        let token = request.lines().find_map(|line| line.strip_prefix("x-amz-security-token: "));
        seen.send(token.map(str::to_owned)).unwrap();
        String::new()
    });
    let mut upload = Command::new(std::env::current_exe().unwrap());
    let identity = tempfile::NamedTempFile::new().unwrap();
    upload.arg("a_key_that_has_expired").env_clear().env(STORE, store);
    upload.env("AWS_CONTAINER_CREDENTIALS_FULL_URI", issuer);
    let output = upload.env("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", identity.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(Vec::from_iter(tokens.try_iter().flatten()), ["0", "1"]);
}

#[test]
fn plain_http_goes_to_no_proxy() {
    const STORE: &str = "NORDLICHT_TEST_STORE";
    if let Ok(url) = std::env::var(STORE) {
        return put(&*bucket(&url, SILENCE_TIMEOUT)).unwrap();
    }
    let counted = || {
        let count = Arc::new(AtomicU64::new(0));
        let requests = count.clone();
        let url = serve(move |_| {
            count.fetch_add(1, Relaxed);
            String::new()
        });
        (url, requests)
    };
    let ((store, stored), (proxy, proxied)) = (counted(), counted());
    // The environment is the process's, so the upload has one of its own.
    let mut upload = Command::new(std::env::current_exe().unwrap());
    upload.arg("plain_http_goes_to_no_proxy").env_clear().env(STORE, store).env("http_proxy", proxy);
    // Nor does it need the machine's certificate authorities.
    upload.env("SSL_CERT_FILE", "/dev/null");
    assert!(upload.output().unwrap().status.success());
    assert_eq!((stored.load(Relaxed), proxied.load(Relaxed)), (1, 0));
}
