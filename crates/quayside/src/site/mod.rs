//! The web pages, and what they ask for. A [`Site`] is a list of [`Route`]s, which are asked in turn.

mod box_office;
mod pages;

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};

use anyhow::Context;
pub use quayside_server::http::{Reply, Request, Route};
use quayside_server::process::Precedence;
use quayside_server::{http, misuse};
use url::{Host, Url};

pub use self::box_office::BoxOffice;
pub use self::pages::Pages;

const USUAL_PORT: u16 = 8080;
pub const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

/// Holds its port from the start, so that a taken one is found before anything else is started.
pub struct Site {
    listener: TcpListener,
    routes: Routes,
}

struct Routes(Vec<Box<dyn Route>>);

impl Site {
    /// Without a port it takes the usual one, or any if that is taken.
    pub fn bind(interface: IpAddr, port: Option<u16>) -> anyhow::Result<Site> {
        let bind = |port| TcpListener::bind((interface, port));
        let listener = match port {
            Some(port) => bind(port).with_context(|| misuse!("port {port} is taken; name another"))?,
            None => bind(USUAL_PORT).or_else(|_| bind(0))?,
        };
        Ok(Site { listener, routes: Routes(Vec::new()) })
    }

    pub fn with(mut self, route: impl Route + 'static) -> Site {
        self.routes.0.push(Box::new(route));
        self
    }

    /// Serves on threads of its own, until the process ends.
    pub fn open(self) -> anyhow::Result<SocketAddr> {
        let address = self.listener.local_addr()?;
        // It may share a computer with the show.
        http::serve(self.listener, None, Some(Precedence::Spare), self.routes)?;
        Ok(address)
    }
}

impl Route for Routes {
    fn answer(&self, request: &Request) -> Option<Reply> {
        if !is_our_own(request.header("host").unwrap_or_default(), request.header("origin")) {
            return Some(Reply::text(403, "Open this site at its IP address, or at localhost."));
        }
        let mut reply = self.0.iter().find_map(|route| route.answer(request))?;
        reply
            .headers
            .extend([("cache-control", "no-cache".into()), ("x-content-type-options", "nosniff".into())]);
        Some(reply)
    }
}

/// A stranger's page can send requests to loopback, and can point its own name there. The first shows in
/// the origin, and the second in the host.
fn is_our_own(host: &str, origin: Option<&str>) -> bool {
    let site = format!("http://{host}");
    let is_nobodys_name = Url::parse(&site).is_ok_and(|url| {
        matches!(url.host(), Some(Host::Domain("localhost") | Host::Ipv4(_) | Host::Ipv6(_)))
    });
    is_nobodys_name && origin.is_none_or(|origin| origin == site)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_sites_page_is_not_served() {
        assert!(is_our_own("127.0.0.1:8080", None));
        assert!(is_our_own("localhost:8080", Some("http://localhost:8080")));
        assert!(!is_our_own("127.0.0.1:8080", Some("https://example.com")));
        assert!(!is_our_own("localhost.example.com:8080", Some("http://localhost.example.com:8080")));
    }
}
