//! The pages that Vite builds from `web/`. Each folder there with an `index.html` is served under its name.

use std::fs;
use std::path::{Component, Path, PathBuf};

use super::{Reply, Request, Route};

const EMBEDDED: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/pages.rs"));

/// The console holds a token and shows names that strangers chose. So it runs only its own scripts, talks only to
/// its own site, and cannot be framed.
const CONSOLE_POLICY: &str =
    "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub struct Pages {
    /// Where `/` leads, such as `/venue/`.
    pub front: &'static str,
    /// Read at each request, in place of what is embedded.
    pub folder: Option<PathBuf>,
}

impl Pages {
    pub const NOT_BUILT: &str = "This program was built without its web pages. Install Node 20.19 or later, \
                                 with npm, and run `cargo install --force` again, or ./show in the repository.";

    pub fn are_built(&self) -> bool {
        self.read(&file_name(self.front)).is_some()
    }

    /// The name and the content of each file in one of their folders.
    pub fn all_in(&self, inner: &str) -> Vec<(String, Vec<u8>)> {
        let names: Vec<String> = match &self.folder {
            Some(folder) => {
                let files = fs::read_dir(folder.join(inner)).into_iter().flatten().flatten();
                files.map(|file| format!("{inner}/{}", file.file_name().display())).collect()
            }
            None => EMBEDDED.iter().map(|file| file.0.into()).collect(),
        };
        let ours = names.into_iter().filter(|name| Path::new(name).starts_with(inner));
        ours.filter_map(|name| self.read(&name).map(|content| (name, content))).collect()
    }

    fn read(&self, name: &str) -> Option<Vec<u8>> {
        let stays_inside = Path::new(name).components().all(|part| matches!(part, Component::Normal(_)));
        match &self.folder {
            Some(folder) => fs::read(stays_inside.then(|| folder.join(name))?).ok(),
            None => EMBEDDED.iter().find(|file| file.0 == name).map(|file| file.1.to_vec()),
        }
    }
}

impl Route for Pages {
    fn answer(&self, request: &Request) -> Option<Reply> {
        let (path, name) = (&request.path, file_name(&request.path));
        let query = if request.query.is_empty() { String::new() } else { format!("?{}", request.query) };
        let redirect = |to: &str| Reply::redirect(&format!("{to}{query}"));
        match self.read(&name) {
            Some(content) => {
                let mut reply = Reply::content(content_type(&name), content);
                let is_console = name.starts_with("console/");
                reply.headers.extend(is_console.then(|| ("content-security-policy", CONSOLE_POLICY.into())));
                Some(reply)
            }
            None if !self.are_built() => Some(Reply::text(503, Pages::NOT_BUILT)),
            None if path == "/" => Some(redirect(self.front)),
            None => self.read(&format!("{name}/index.html")).map(|_| redirect(&format!("/{name}/"))),
        }
    }
}

fn file_name(path: &str) -> String {
    let index = if path.ends_with('/') { "index.html" } else { "" };
    format!("{}{index}", path.trim_start_matches('/'))
}

pub fn content_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("js") => "text/javascript",
        Some("css") => "text/css",
        Some("svg") => "image/svg+xml",
        _ => "application/octet-stream",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get(pages: &Pages, path: &str) -> Option<u16> {
        pages.answer(&Request { path: path.into(), ..Request::default() }).map(|it| it.status)
    }

    #[test]
    fn only_what_was_built_is_served_and_a_missing_build_says_so() {
        let folder = tempfile::tempdir().unwrap();
        let pages = Pages { front: "/venue/", folder: Some(folder.path().join("pages")) };
        assert_eq!(get(&pages, "/"), Some(503));

        fs::create_dir_all(folder.path().join("pages/venue")).unwrap();
        fs::write(folder.path().join("pages/venue/index.html"), "").unwrap();
        fs::write(folder.path().join("secret"), "").unwrap();
        let statuses = ["/", "/venue", "/venue/", "/../secret"].map(|path| get(&pages, path));
        assert_eq!(statuses, [Some(302), Some(302), Some(200), None]);
        for path in ["/", "/venue"] {
            let request = Request { path: path.into(), query: "role=spectator".into(), ..Request::default() };
            let headers = pages.answer(&request).unwrap().headers;
            assert!(headers.iter().any(|(_, it)| it == "/venue/?role=spectator"), "{headers:?}");
        }
    }
}
