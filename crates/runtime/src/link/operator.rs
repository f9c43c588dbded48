//! The operator's own way to a coordinator, for when no aggregator serves.
//!
//! Whoever has the root keys calls a coordinator's peer port as [`OPERATOR`], and is answered on the same connection.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use nordlicht_core::message::admin::{AdminMessage, Precondition, Refusal, Reply, Request};
use nordlicht_core::{Message, NodeId, Role};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::tls::Incoming;
use super::{Links, Tls, encode};
use crate::ClusterDir;
use crate::config::OPERATOR;

const TOKEN_PATIENCE: Duration = Duration::from_secs(1);
const MAX_BYTES: u32 = 1 << 16;
const VISIT: Duration = Duration::from_secs(10);

/// Passes on one request, and then every reply to an operator, until the caller has had its time.
pub async fn serve(links: Arc<Links>, mut stream: Incoming) -> Result<()> {
    let mut replies = links.to_operators.subscribe();
    let visit = async {
        let request @ Message::Admin(AdminMessage::Request { .. }) = read(&mut stream).await? else {
            return Ok(());
        };
        links.inbox.push(OPERATOR, request, None);
        links.waker.wake();
        loop {
            write(&mut stream, &replies.recv().await?).await?;
        }
    };
    timeout(VISIT, visit).await?
}

/// Sends `request` to a coordinator, and returns the first message that `is_reply` picks.
pub fn ask_coordinator<T>(
    dir: &ClusterDir,
    coordinator: NodeId,
    request: AdminMessage,
    patience: Duration,
    is_reply: impl Fn(Message) -> Option<T>,
) -> Result<T> {
    let address = dir.spec.node(coordinator).context("the cluster file doesn't list it")?.peer;
    let tls = Tls::new(OPERATOR, &dir.link_secrets(OPERATOR)?)?;
    let ask = async {
        let mut stream = tls.call(TcpStream::connect(address).await?, coordinator, 0).await?;
        write(&mut stream, &encode(&Message::Admin(request))).await?;
        loop {
            if let Some(reply) = is_reply(read(&mut stream).await?) {
                return Ok(reply);
            }
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async { timeout(patience, ask).await.context("it doesn't answer")? })
}

/// What the coordinators that answer say to a token, the quickest first.
pub fn show_token(
    dir: &Arc<ClusterDir>,
    token: &str,
) -> impl Iterator<Item = Result<Reply, Refusal>> + use<> {
    let (post, answers) = std::sync::mpsc::channel();
    for coordinator in dir.spec.with_role(Role::Coordinator).map(|node| node.id) {
        let (dir, post, token) = (Arc::clone(dir), post.clone(), token.to_owned());
        std::thread::spawn(move || post.send(show_token_to(&dir, coordinator, &token)));
    }
    answers.into_iter().flatten()
}

/// What one coordinator says to a token. None if it doesn't answer.
pub fn show_token_to(dir: &ClusterDir, coordinator: NodeId, token: &str) -> Option<Result<Reply, Refusal>> {
    let (id, token) = (u64::from_le_bytes(crate::random()), token.to_owned());
    let request = Request::Audit { after: 0, limit: 0 };
    let request = AdminMessage::Request {
        id,
        token,
        request,
        precondition: Precondition::default(),
        arrived_by: Default::default(),
    };
    let is_reply = |message| match message {
        Message::Admin(AdminMessage::Reply { id: answered, reply }) if answered == id => Some(reply),
        _ => None,
    };
    ask_coordinator(dir, coordinator, request, TOKEN_PATIENCE, is_reply).ok()
}

async fn read(stream: &mut (impl AsyncRead + Unpin)) -> Result<Message> {
    let len = stream.read_u32_le().await?;
    anyhow::ensure!(len <= MAX_BYTES, "a message of {len} bytes is too large");
    let mut bytes = vec![0; len as usize];
    stream.read_exact(&mut bytes).await?;
    Ok(postcard::from_bytes(&bytes)?)
}

async fn write(stream: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> Result<()> {
    stream.write_u32_le(bytes.len() as u32).await?;
    stream.write_all(bytes).await?;
    Ok(stream.flush().await?)
}
