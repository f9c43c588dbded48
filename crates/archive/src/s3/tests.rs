//! Against a scripted server on loopback.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::Command;

use super::*;

/// It answers each request by its first line.
fn serve(answer: impl Fn(&str) -> String + Send + Sync + 'static) -> String {
    let (listener, answer) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(answer));
    let url = format!("http://{}", listener.local_addr().unwrap());
    let talk = move |stream: std::net::TcpStream| -> io::Result<()> {
        let mut reader = BufReader::new(&stream);
        let head: Vec<_> =
            (&mut reader).lines().map_while(Result::ok).take_while(|it| !it.is_empty()).collect();
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        io::copy(&mut reader.take(length.unwrap_or(0)), &mut io::sink())?;
        let body = answer(head.first().map_or("", String::as_str));
        let head =
            format!("HTTP/1.1 200 OK\r\nETag: \"0\"\r\nConnection: close\r\nContent-Length: {}", body.len());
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
    let config = ArchiveConfig { url: format!("{url}/bucket"), region: None, after_s: 0 };
    open_with(patience, &config, &ArchiveKey { id: "id".into(), secret: "secret".into() }, "grid").unwrap().0
}

fn put(bucket: &dyn Bucket) -> io::Result<()> {
    bucket.put("x", 1, &|_| Ok(Bytes::from_static(b"x")))
}

#[test]
fn an_object_in_a_subfolder_is_not_listed() {
    let url = serve(|_| {
        let entry = |key| {
            format!(
                "<Contents><Key>{key}</Key><Size>1</Size><LastModified>2024-01-01T00:00:00Z</LastModified></Contents>"
            )
        };
        format!(
            "<ListBucketResult>{}</ListBucketResult>",
            ["grid/a", "grid/copy/a", "grid/copy/b"].map(entry).concat()
        )
    });
    assert_eq!(bucket(&url, PATIENCE).objects("").unwrap(), [("a".to_owned(), 1)]);
}

#[test]
fn a_deletion_does_not_use_the_bulk_call_whose_odd_answer_would_panic() {
    let odd = "<DeleteResult><Error><Key></Key><Code>InternalError</Code><Message>no</Message></Error></DeleteResult>";
    let url =
        serve(move |request| if request.starts_with("DELETE /bucket/grid/x ") { "" } else { odd }.to_owned());
    bucket(&url, PATIENCE).delete("x").unwrap();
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
fn plain_http_goes_to_no_proxy() {
    const STORE: &str = "NORDLICHT_TEST_STORE";
    if let Ok(url) = std::env::var(STORE) {
        return put(&*bucket(&url, PATIENCE)).unwrap();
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
    assert!(upload.output().unwrap().status.success());
    assert_eq!((stored.load(Relaxed), proxied.load(Relaxed)), (1, 0));
}
