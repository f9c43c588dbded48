//! Each datagram travels behind its length. On the way up it is in an envelope, as for a concentrator.

use std::io;

use nordlicht_wire::{ENVELOPE, MAX_DATAGRAM};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub async fn read_datagram(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let len = usize::from(stream.read_u16_le().await?);
    if len > ENVELOPE + MAX_DATAGRAM {
        return Err(io::Error::other("the datagram is too long"));
    }
    let mut datagram = vec![0; len];
    stream.read_exact(&mut datagram).await?;
    Ok(datagram)
}

pub async fn write_datagram(stream: &mut (impl AsyncWrite + Unpin), datagram: &[u8]) -> io::Result<()> {
    stream.write_all(&[&(datagram.len() as u16).to_le_bytes(), datagram].concat()).await?;
    stream.flush().await
}
