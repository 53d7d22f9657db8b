//! The web pages, and what they ask for. A [`Site`] is a list of [`Route`]s, which are asked in turn.

mod box_office;
mod broadcast_folder;
mod pages;
mod scenery;

use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::sync::Arc;

use anyhow::Context;
use quayside_host::http::TlsConfig;
pub use quayside_host::http::{Reply, Request, Route};
use quayside_host::priority::Priority;
use quayside_host::{http, misuse};
use url::{Host, Url};

pub use self::box_office::BoxOffice;
pub use self::broadcast_folder::BroadcastFolder;
pub use self::pages::{Pages, content_type};
pub use self::scenery::Scenery;

const USUAL_PORT: u16 = 8080;
pub const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

/// Holds its port from the start, so that a taken one is found before anything else is started.
pub struct Site {
    listener: TcpListener,
    tls: Option<Arc<TlsConfig>>,
    routes: Vec<Box<dyn Route>>,
}

struct Routes {
    routes: Vec<Box<dyn Route>>,
    needs_tls: bool,
}

impl Site {
    /// Without a port it takes the usual one, or any if that is taken.
    pub fn bind(interface: IpAddr, port: Option<u16>) -> anyhow::Result<Site> {
        let bind = |port| TcpListener::bind((interface, port));
        let listener = match port {
            Some(port) => bind(port)
                .with_context(|| misuse!("cannot listen at port {port} of {interface}; name another"))?,
            None => bind(USUAL_PORT)
                .or_else(|_| bind(0))
                .with_context(|| misuse!("{interface} is not an address of this computer"))?,
        };
        Ok(Site { listener, tls: None, routes: Vec::new() })
    }

    /// It then serves nothing without TLS.
    pub fn secured(self, tls: Arc<TlsConfig>) -> Site {
        Site { tls: Some(tls), ..self }
    }

    pub fn with(mut self, route: impl Route + 'static) -> Site {
        self.routes.push(Box::new(route));
        self
    }

    pub fn url(&self) -> anyhow::Result<String> {
        Ok(format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.listener.local_addr()?))
    }

    /// Serves on threads of its own, until the process ends. Returns its URL.
    pub fn open(self) -> anyhow::Result<String> {
        let (url, needs_tls) = (self.url()?, self.tls.is_some());
        // It may share a computer with the show.
        http::serve(
            self.listener,
            self.tls,
            Some(Priority::Spare),
            Routes { routes: self.routes, needs_tls },
        )?;
        Ok(url)
    }
}

impl Route for Routes {
    fn answer(&self, request: &Request) -> Option<Reply> {
        if self.needs_tls && !request.is_secure {
            return Some(Reply::text(403, "Open this site with https."));
        // Under TLS the certificate vouches for the name, and all else needs a token.
        } else if !self.needs_tls
            && !is_our_own(request.header("host").unwrap_or_default(), request.header("origin"))
        {
            return Some(Reply::text(403, "Open this site at its IP address, or at localhost."));
        }
        let mut reply = self.routes.iter().find_map(|route| route.answer(request))?;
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
