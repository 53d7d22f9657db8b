//! The other end of a part's monitor.

use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};

use anyhow::{Context, ensure};

use super::Status;
use super::http::PATIENCE;

/// Many times a full house's checkpoint.
const MOST_RESPONSE_BYTES: u64 = 64 << 20;

/// The part answered, and said no.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(String);

pub fn ask_status(address: &str, token: &str) -> anyhow::Result<Status> {
    Ok(serde_json::from_slice(&ask(address, token, "GET /status", "")?)?)
}

/// `request` is a method and a path.
pub fn ask(address: &str, token: &str, request: &str, body: &str) -> anyhow::Result<Vec<u8>> {
    let address =
        address.to_socket_addrs()?.min_by_key(|address| address.is_ipv6()).context("no such host")?;
    let mut stream = TcpStream::connect_timeout(&address, PATIENCE)?;
    stream.set_read_timeout(Some(3 * PATIENCE))?;
    stream.set_write_timeout(Some(3 * PATIENCE))?;
    let head = format!("Authorization: Bearer {token}\r\nContent-Length: {}", body.len());
    stream.write_all(format!("{request} HTTP/1.0\r\n{head}\r\n\r\n{body}").as_bytes())?;
    let mut bytes = Vec::new();
    stream.take(MOST_RESPONSE_BYTES).read_to_end(&mut bytes).context("it does not answer")?;

    let mut headers = [httparse::EMPTY_HEADER; 8];
    let mut response = httparse::Response::new(&mut headers);
    let head = response.parse(&bytes).ok().filter(httparse::Status::is_complete);
    let (head, code) = head.map(|head| head.unwrap()).zip(response.code).context("it does not speak HTTP")?;
    let content = bytes.split_off(head);
    let words = || String::from_utf8_lossy(&content).trim().to_owned();
    ensure!(code < 500, words());
    ensure!(code < 400, Refused(words()));
    Ok(content)
}
