//! Stands in for an operator's static server.

use std::path::PathBuf;

use super::{Pages, Reply, Request, Route};

/// Serves a broadcast's folder under `/broadcast/`.
pub struct BroadcastFolder(pub PathBuf);

impl BroadcastFolder {
    pub const PAGE: &str = "/broadcast/watch/";
}

impl Route for BroadcastFolder {
    fn answer(&self, request: &Request) -> Option<Reply> {
        let inner = Request { path: request.path.strip_prefix("/broadcast")?.into(), ..Request::default() };
        let found = Pages { front: "/watch/", folder: Some(self.0.clone()) }.answer(&inner)?;
        Some(if found.status == 302 { Reply::redirect(BroadcastFolder::PAGE) } else { found })
    }
}
