//! Requests that an HTTP library would not send.

use std::{net::Ipv4Addr, time::Duration};

use anyhow::{Context, Result};
use halyard_sim::{Launched, Reply};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpSocket, TcpStream},
    time::timeout,
};

pub const PATIENCE: Duration = Duration::from_secs(180);
pub const LOGIN: &str = "POST /_matrix/client/v3/login";
pub const TRANSACTION: &str = "PUT /_matrix/federation/v1/send/1";
pub const VERSIONS: &str = "GET /_matrix/client/versions";

pub struct Connection(pub BufReader<TcpStream>);

impl Connection {
    pub async fn open(server: &Launched) -> Result<Self> {
        let address = server.homeserver.urls()[0].replace("http://", "");
        Ok(Self(BufReader::new(TcpStream::connect(address).await?)))
    }

    pub async fn open_from(server: &Launched, address: Ipv4Addr) -> Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((address, 0).into())?;
        let server = server.homeserver.urls()[0].replace("http://", "").parse()?;
        Ok(Self(BufReader::new(socket.connect(server).await?)))
    }

    /// Sends a request's head, with these headers.
    pub async fn begin(server: &Launched, line: &str, headers: &[String]) -> Result<Self> {
        let mut connection = Self::open(server).await?;
        let headers: String = headers.iter().map(|header| format!("{header}\r\n")).collect();
        connection.send(format!("{line} HTTP/1.1\r\nhost: test\r\n{headers}\r\n")).await?;
        Ok(connection)
    }

    pub async fn send(&mut self, bytes: impl AsRef<[u8]>) -> Result<()> {
        Ok(self.0.write_all(bytes.as_ref()).await?)
    }

    /// The status and Matrix code of the next response.
    pub async fn outcome(&mut self) -> Result<String> {
        Ok(crate::outcome(&timeout(PATIENCE, self.reply()).await??))
    }

    /// The status and length of the next response, which is not kept.
    pub async fn skim(&mut self) -> Result<(u16, u64)> {
        let (status, length) = timeout(PATIENCE, self.head()).await??;
        Ok((
            status,
            tokio::io::copy(&mut (&mut self.0).take(length), &mut tokio::io::sink()).await?,
        ))
    }

    async fn head(&mut self) -> Result<(u16, u64)> {
        let mut head = String::new();
        while self.0.read_line(&mut head).await? > "\r\n".len() {}
        let status = head.split(' ').nth(1).context("closed without an answer")?.parse()?;
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        Ok((status, length.map_or(Ok(u64::MAX), str::parse)?))
    }

    async fn reply(&mut self) -> Result<Reply> {
        let ((status, length), mut body) = (self.head().await?, Vec::new());
        (&mut self.0).take(length).read_to_end(&mut body).await?;
        Ok(Reply { status, body: serde_json::from_slice(&body).unwrap_or_default() })
    }
}

pub fn length(bytes: usize) -> String {
    format!("content-length: {bytes}")
}

pub fn bearer(token: &str) -> String {
    format!("authorization: Bearer {token}")
}
