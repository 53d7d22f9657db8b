//! The other end of a part's monitor.

use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use quayside_cluster::Address;

use super::Status;
use super::access::SignedCall;
use super::http::NOT_THE_OPERATOR;

const MOST_RACES: usize = 5;
const PATIENCE: Duration = Duration::from_millis(300);
/// Many times a full house's checkpoint.
const MOST_RESPONSE_BYTES: u64 = 64 << 20;

/// The part answered, and said no.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(String);

pub fn ask_status(address: &str, token: &str) -> anyhow::Result<Status> {
    Ok(serde_json::from_slice(&ask(address, token, "GET /status", "")?)?)
}

/// `request` is a method and a path. The token is sent as it is.
pub fn ask(address: &str, token: &str, request: &str, body: &str) -> anyhow::Result<Vec<u8>> {
    exchange(address, &format!("Bearer {token}"), request, body)
}

/// Makes an operator's call without sending their token.
pub fn call(
    address: &str,
    part: Address,
    operator_token: &str,
    path: &str,
    body: &str,
) -> anyhow::Result<()> {
    let challenge = || anyhow::Ok(String::from_utf8(ask(address, "", "GET /challenge", "")?)?);
    let mut current = challenge()?;
    for _ in 0..MOST_RACES {
        let signature =
            SignedCall { part, challenge: current.trim(), path, body: body.as_bytes() }.sign(operator_token);
        match exchange(address, &format!("Signature {signature}"), &format!("POST {path}"), body) {
            // If the challenge has moved on, another operator's call may have come first.
            Err(error) if error.is::<Refused>() && error.to_string() == NOT_THE_OPERATOR => {
                let earlier = std::mem::replace(&mut current, challenge()?);
                ensure!(current != earlier, error);
            }
            answer => return answer.map(drop),
        }
    }
    bail!("other calls keep coming first; try again")
}

fn exchange(address: &str, authorization: &str, request: &str, body: &str) -> anyhow::Result<Vec<u8>> {
    let address =
        address.to_socket_addrs()?.min_by_key(|address| address.is_ipv6()).context("no such host")?;
    let mut stream = TcpStream::connect_timeout(&address, PATIENCE)?;
    stream.set_read_timeout(Some(3 * PATIENCE))?;
    stream.set_write_timeout(Some(3 * PATIENCE))?;
    let head = format!("Authorization: {authorization}\r\nContent-Length: {}", body.len());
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
