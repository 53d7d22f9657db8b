//! The way to an S3 server, from the usual `AWS_*` variables.

use object_store::ClientConfigKey;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use quayside_host::{Misuse, misuse};
use url::Url;

pub fn from_environment() -> Result<AmazonS3Builder, Misuse> {
    let text = |os: std::ffi::OsString| os.into_string().ok();
    from_variables(std::env::vars_os().filter_map(|(name, value)| text(name).zip(text(value))))
}

/// A variable that is empty counts as unset, as a template leaves it. Secrets that come from files end with a line break.
fn from_variables(variables: impl Iterator<Item = (String, String)>) -> Result<AmazonS3Builder, Misuse> {
    let (mut s3, mut forbids_http) = (AmazonS3Builder::new(), false);
    for (name, value) in
        variables.filter(|(name, value)| name.starts_with("AWS_") && !value.trim().is_empty())
    {
        let (Ok(key), value) = (name.to_ascii_lowercase().parse(), value.trim()) else { continue };
        match key {
            AmazonS3ConfigKey::Endpoint | AmazonS3ConfigKey::S3Endpoint => {
                s3 = s3.with_config(key, read_endpoint(&name, value)?);
            }
            AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp) => {
                forbids_http =
                    !["1", "true", "on", "yes", "y"].contains(&value.to_ascii_lowercase().as_str());
            }
            _ => s3 = s3.with_config(key, value),
        }
    }
    let endpoints = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    let is_plain =
        endpoints.iter().find_map(|key| s3.get_config_value(key)).is_some_and(|it| it.starts_with("http:"));
    if is_plain && forbids_http {
        return Err(misuse!(
            "the S3 endpoint is http://, which AWS_ALLOW_HTTP forbids; unset that, or use https://"
        ));
    }
    Ok(s3.with_allow_http(is_plain))
}

fn read_endpoint(name: &str, value: &str) -> Result<String, Misuse> {
    match Url::parse(value) {
        Ok(url) if ["http", "https"].contains(&url.scheme()) => Ok(url.as_str().trim_end_matches('/').into()),
        _ => Err(misuse!("{name} is {value:?}; write it as https://host:port or http://host:port")),
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::sync::mpsc;

    use quayside_host::http::{self, Reply, Request, Route};

    use super::*;
    use crate::archive::History;

    fn set_up(more: &[(&str, &str)]) -> Result<AmazonS3Builder, Misuse> {
        let usual = [("AWS_ACCESS_KEY_ID", "test\n"), ("AWS_SECRET_ACCESS_KEY", "test"), ("AWS_REGION", "")];
        from_variables(usual.iter().chain(more).map(|&(name, value)| (name.into(), value.into())))
    }

    #[test]
    fn a_server_at_an_http_endpoint_is_asked() {
        struct Empty(mpsc::Sender<String>);

        impl Route for Empty {
            fn answer(&self, request: &Request) -> Option<Reply> {
                self.0.send(request.path.clone()).ok().and(None)
            }
        }

        let (listener, (tell, paths)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
        let server = listener.local_addr().unwrap();
        http::serve(listener, None, None, Empty(tell)).unwrap();
        for (name, endpoint) in [
            ("AWS_ENDPOINT", format!("http://{server}")),
            ("AWS_ENDPOINT_URL", format!("HTTP://{server}/")),
            ("AWS_ENDPOINT_URL_S3", format!("http://{server}\r")),
        ] {
            let _ = History::in_s3(set_up(&[(name, &endpoint)]).unwrap(), "bucket", "show").unwrap().claim();
            assert!(paths.try_iter().last().is_some_and(|path| path.starts_with("/bucket")), "{name}");
        }
    }

    #[test]
    fn an_endpoint_that_cannot_be_used_is_refused_by_its_variables_name() {
        for endpoint in ["localhost:9000", "127.0.0.1:9000", "localhost", "s3://bucket"] {
            assert!(set_up(&[("AWS_ENDPOINT", endpoint)]).unwrap_err().to_string().contains("AWS_ENDPOINT"));
        }
        let forbidden = set_up(&[("AWS_ENDPOINT", "http://127.0.0.1:9000"), ("AWS_ALLOW_HTTP", "false")]);
        assert!(forbidden.unwrap_err().to_string().contains("AWS_ALLOW_HTTP"));
    }
}
