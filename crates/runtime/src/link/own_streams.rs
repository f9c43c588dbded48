//! Incoming streams that the driver's thread reads itself, as a gateway's does.
//!
//! Waking a thread costs more than reading a message. On the links' thread each message would wake that, and most would
//! then wake the driver. Here a message wakes one thread, or none if it is a relay's. `journal/fewer-wakings.md` has the figures.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};

use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nordlicht_core::{NodeId, Role, lock};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::tls::Incoming;

/// The key of the urgent lane's socket.
const DATAGRAMS: u64 = u64::MAX;
/// A stream is read so often in a row at most, so that none keeps the driver from its other work.
const READS_IN_A_ROW: u8 = 16;
const EVENTS: usize = 64;

type Reading = Pin<Box<dyn Future<Output = io::Result<()>> + Send>>;

/// The connection under an incoming stream.
pub enum Socket {
    /// Tokio tells when it can be read.
    Tokio(TcpStream),
    /// [`OwnStreams`] does, for as long as anything is left in it. So many more reads may follow in a row.
    Own(std::net::TcpStream, u8),
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Self::Tokio(tcp) => Pin::new(tcp).poll_read(context, buffer),
            Self::Own(_, left @ 0) => {
                *left = READS_IN_A_ROW;
                Poll::Pending
            }
            Self::Own(tcp, left) => match tcp.read(buffer.initialize_unfilled()) {
                Ok(len) => {
                    // After a short read, another would find nothing.
                    *left = if len < buffer.remaining() { 0 } else { *left - 1 };
                    buffer.advance(len);
                    Poll::Ready(Ok(()))
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => Poll::Pending,
                Err(error) => Poll::Ready(Err(error)),
            },
        }
    }
}

/// After its handshake, a node says nothing on an incoming stream.
impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        match self.get_mut() {
            Self::Tokio(tcp) => Pin::new(tcp).poll_write(context, bytes),
            Self::Own(..) => Poll::Ready(Err(io::ErrorKind::Unsupported.into())),
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Self::Tokio(tcp) => Pin::new(tcp).poll_shutdown(context),
            Self::Own(..) => Poll::Ready(Ok(())),
        }
    }
}

/// Set when a reader can go on for another reason than its socket: it is new, or the inbox has room again.
struct Stirred(AtomicBool);

impl Wake for Stirred {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Release);
    }
}

pub struct OwnStreams {
    readers: Mutex<BTreeMap<u64, Reading>>,
    /// Every stream and the urgent lane's socket, and those of the streams that end the driver's sleep.
    all: Epoll,
    waking: Epoll,
    stirred: Arc<Stirred>,
}

impl OwnStreams {
    pub fn new(datagrams: BorrowedFd) -> io::Result<Self> {
        let epoll = || Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC);
        let (all, waking) = (epoll()?, epoll()?);
        all.add(datagrams, EpollEvent::new(EpollFlags::EPOLLIN, DATAGRAMS))?;
        Ok(Self { readers: Mutex::default(), all, waking, stirred: Arc::new(Stirred(false.into())) })
    }

    /// Takes a stream from Tokio, to be `read` by [`Self::poll`]. It ends the same caller's older stream.
    pub fn add<F: Future<Output = io::Result<()>> + Send + 'static>(
        &self,
        (peer, is_outsider): (NodeId, bool),
        mut stream: Incoming,
        read: impl FnOnce(Incoming) -> F,
    ) -> io::Result<()> {
        let socket = stream.get_mut().0.get_mut();
        let Socket::Tokio(tcp) = socket else { unreachable!("a stream is taken once") };
        let tcp = std::net::TcpStream::from(tcp.as_fd().try_clone_to_owned()?);
        let key = (peer.role as u64) << 17 | u64::from(peer.index) << 1 | u64::from(is_outsider);
        let mut readers = lock(&self.readers);
        // A socket leaves both sets as it is closed.
        self.all.add(&tcp, EpollEvent::new(EpollFlags::EPOLLIN, key))?;
        // A relay sends a gateway only answers that can wait for its next beat.
        if peer.role != Role::Relay {
            self.waking.add(&tcp, EpollEvent::new(EpollFlags::EPOLLIN, key))?;
        }
        *socket = Socket::Own(tcp, READS_IN_A_ROW);
        readers.insert(key, Box::pin(read(stream)));
        self.stirred.clone().wake();
        Ok(())
    }

    pub fn end_all(&self) {
        lock(&self.readers).clear();
    }

    /// Reads what has arrived on the streams. Returns whether the urgent lane's socket may have datagrams.
    pub fn poll(&self) -> bool {
        let mut events = [EpollEvent::empty(); EVENTS];
        let count = self.all.wait(&mut events, EpollTimeout::ZERO).unwrap_or(0);
        let is_ready = |key| events[..count].iter().any(|it| it.data() == key);
        let is_stirred = self.stirred.0.swap(false, Ordering::Acquire);
        if is_stirred || count > usize::from(is_ready(DATAGRAMS)) {
            let waker = Waker::from(self.stirred.clone());
            let context = &mut Context::from_waker(&waker);
            lock(&self.readers).retain(|key, reader| {
                !(is_stirred || is_ready(*key)) || reader.as_mut().poll(context).is_pending()
            });
        }
        is_ready(DATAGRAMS) || count == EVENTS
    }

    /// Whether [`Self::poll`] has work that [`Self::waking`] doesn't show.
    pub fn is_stirred(&self) -> bool {
        self.stirred.0.load(Ordering::Acquire)
    }

    /// It is readable while a stream has something that should end the driver's sleep.
    pub fn waking(&self) -> BorrowedFd<'_> {
        self.waking.0.as_fd()
    }
}
