//! Stands between `object_store` and an S3 server. That library takes any well-formed page for an empty listing, any 200 for
//! the file, and any 404 for a file that is not there. A proxy in front of the store may give each of those.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use hyper::header::ETAG;
use hyper::{Method, StatusCode};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};

/// A store that has served a request this lately is not away, and only limits its rate.
const SERVED_WITHIN: Duration = Duration::from_secs(3);
/// In milliseconds, before a request that such a store has put off is made again.
const PAUSE: std::ops::Range<u64> = 100..1000;
/// Other requests may keep the store in service while this one is never taken.
const PUT_OFF_FOR: Duration = Duration::from_secs(30);

#[derive(Debug, PartialEq, thiserror::Error)]
pub(super) enum Doubt {
    #[error("the answer is not an S3 server's; look at whatever stands in front of the store")]
    NotS3,
    #[error(
        "the answer was 404, but not that the file is missing; look at whatever stands in front of the store"
    )]
    NotFound,
    #[error("the store has cut a listing short, and has not said how to ask for the rest")]
    CutShort,
    /// As a server does that checks what it reads.
    #[error("the store does not give this file: {0}")]
    Withheld(String),
}

impl Doubt {
    pub fn behind(error: &object_store::Error) -> Option<&Doubt> {
        let mut causes = std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source());
        causes.find_map(|it| it.downcast_ref())
    }
}

/// Marks a request that is not to be made again if it fails, as what it writes may be out of date by then.
#[derive(Clone, Copy, Debug)]
pub(super) struct SentOnce;

#[derive(Debug)]
pub(super) struct Guarded<C>(pub C);

impl<C: HttpConnector> HttpConnector for Guarded<C> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = self.0.connect(options)?;
        Ok(HttpClient::new(Guard { client, last_served: Mutex::default() }))
    }
}

#[derive(Debug)]
struct Guard {
    client: HttpClient,
    last_served: Mutex<Option<Instant>>,
}

#[async_trait::async_trait]
impl HttpService for Guard {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.extensions().get::<SentOnce>().is_some() {
            return self.send_once(request).await;
        }
        let query = request.uri().query().unwrap_or_default();
        let lists = query.split('&').any(|pair| pair.starts_with("list-type="));
        let reads = request.method() == Method::GET && query.is_empty();
        let deletes = request.method() == Method::DELETE;

        let (head, body) = self.send(&request).await?.into_parts();
        let doubted = |doubt| Err(HttpError::new(HttpErrorKind::Interrupted, doubt));
        let body = match body.bytes().await {
            Err(error) if reads && head.status.is_success() && error.kind() != HttpErrorKind::Timeout => {
                return doubted(Doubt::Withheld(error.to_string()));
            }
            body => body?,
        };
        let says = |words: &str| String::from_utf8_lossy(&body).contains(words);
        match head.status {
            StatusCode::NOT_FOUND if reads && !says("NoSuchKey") => {
                Err(HttpError::new(HttpErrorKind::Decode, Doubt::NotFound))
            }
            StatusCode::INTERNAL_SERVER_ERROR if reads => doubted(Doubt::Withheld(head.status.to_string())),
            status
                if status.is_success()
                    && ((reads && !head.headers.contains_key(ETAG))
                        || (lists && !says("ListBucketResult"))
                        || (deletes && !body.is_empty())) =>
            {
                doubted(Doubt::NotS3)
            }
            status if status.is_success() && lists && is_cut_short(&String::from_utf8_lossy(&body)) => {
                doubted(Doubt::CutShort)
            }
            _ => Ok(HttpResponse::from_parts(head, body.into())),
        }
    }
}

/// `object_store` takes any page without a token for the last.
fn is_cut_short(listing: &str) -> bool {
    let text_of =
        |tag: &str| listing.split_once(tag).and_then(|it| it.1.split('<').next()).unwrap_or("").trim();
    let is_truncated = text_of("IsTruncated>");
    (is_truncated.eq_ignore_ascii_case("true") || is_truncated == "1")
        && text_of("NextContinuationToken>").is_empty()
}

impl Guard {
    /// `object_store` repeats a request after most failures, but not after one of this kind.
    async fn send_once(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let why = match self.client.execute(request).await {
            Ok(answer) if answer.status().is_success() => return Ok(answer),
            Ok(answer) => format!("the store answered {}", answer.status()),
            Err(error) => error.to_string(),
        };
        Err(HttpError::new(HttpErrorKind::Decode, std::io::Error::other(why)))
    }

    /// An upload makes many requests at once, and fails if one does. So each waits its turn for as long as others get through.
    async fn send(&self, request: &HttpRequest) -> Result<HttpResponse, HttpError> {
        let began = Instant::now();
        let last_served = || self.last_served.lock().expect("nothing panics with it");
        loop {
            let answer = self.client.execute(request.clone()).await?;
            if !matches!(answer.status(), StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS) {
                *last_served() = Some(Instant::now());
                return Ok(answer);
            }
            let is_in_service = last_served().is_some_and(|at| at.elapsed() < SERVED_WITHIN);
            if !is_in_service || began.elapsed() > PUT_OFF_FOR {
                return Ok(answer);
            }
            tokio::time::sleep(Duration::from_millis(fastrand::u64(PAUSE))).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug)]
    struct Answers(Mutex<Vec<u16>>);

    #[async_trait::async_trait]
    impl HttpService for Answers {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            let status = self.0.lock().unwrap().remove(0);
            Ok(hyper::Response::builder().status(status).body(Vec::new().into()).unwrap())
        }
    }

    #[test]
    fn a_request_waits_its_turn_at_a_store_that_limits_its_rate_but_not_at_one_that_is_away() {
        let client = HttpClient::new(Answers(vec![503, 412, 503, 412, 429, 412].into()));
        let guard = Guard { client, last_served: Mutex::default() };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let ask = || runtime.block_on(guard.call(HttpRequest::new(Vec::new().into()))).unwrap().status();
        assert_eq!([ask(), ask()], [503, 412]);
        for _ in 0..2 {
            // However long this thread is held up.
            *guard.last_served.lock().unwrap().as_mut().unwrap() += Duration::from_secs(3600);
            assert_eq!(ask(), 412);
        }
    }
}
