//! A bucket whose server, or a proxy in front of it, answers amiss.

use std::collections::BTreeMap;
use std::sync::Mutex;

use hyper::{Method, Response};
use object_store::ClientOptions;
use object_store::aws::AmazonS3Builder;
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService};
use percent_encoding::percent_decode_str;

use super::*;

const PAGE: &str = r#"<?xml version="1.0"?><html><body>Maintenance</body></html>"#;

/// It needs no socket.
#[derive(Clone, Debug, Default)]
pub(crate) struct Bucket {
    files: Arc<Mutex<BTreeMap<String, Vec<u8>>>>,
    /// Requests whose address has this in it get that status, and a page.
    amiss: Arc<Mutex<Option<(&'static str, u16)>>>,
    /// It says that it has no file whose name begins so, though it lists them.
    pub denies: Arc<Mutex<Option<&'static str>>>,
    /// Nor does it list them.
    pub hides: Arc<Mutex<bool>>,
    /// It gives no token for the rest.
    lists_at_most: Arc<Mutex<Option<usize>>>,
    /// It answers so many more writes with 429.
    pub puts_off: Arc<Mutex<u32>>,
    /// If there is one, it picks the reads that are cut short.
    pub cuts_short: Arc<Mutex<Option<fastrand::Rng>>>,
    /// How many writes have begun, and how many have ended, if the link is so thin that those which share it fail.
    thin_link: Option<Arc<Mutex<(u32, u32)>>>,
}

impl Bucket {
    fn with_checkpoints(prefix: &str) -> (Bucket, History) {
        let bucket = Bucket::default();
        let (history, header) = (bucket.open(prefix), Header::new(&lineage(1), "test"));
        history
            .put(&[300, 600].map(|it| StoredFile::checkpoint(&header, &full_checkpoint(it), &[])))
            .unwrap();
        (bucket, history)
    }

    pub fn open(&self, prefix: &str) -> History {
        let s3 = AmazonS3Builder::new().with_access_key_id("test").with_secret_access_key("test");
        History::in_s3_by(self.clone(), s3.with_endpoint("https://store.invalid"), "bucket", prefix).unwrap()
    }

    fn puts_a_write_off(&self) -> bool {
        let mut left = self.puts_off.lock().unwrap();
        left.checked_sub(1).map(|fewer| *left = fewer).is_some()
    }

    async fn carries_a_write(&self) -> bool {
        let Some(writes) = &self.thin_link else { return true };
        let (begun, ended) = *writes.lock().unwrap();
        writes.lock().unwrap().0 += 1;
        tokio::task::yield_now().await;
        let mut writes = writes.lock().unwrap();
        writes.1 = writes.0;
        begun == ended && writes.0 == begun + 1
    }

    pub fn answers(&self, to: &'static str, status: u16) {
        *self.amiss.lock().unwrap() = Some((to, status));
    }
}

impl HttpConnector for Bucket {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for Bucket {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let reply = |head: hyper::http::response::Builder, body: &[u8]| {
            Ok(head.header("content-length", body.len()).body(body.to_vec().into()).unwrap())
        };
        let (address, status) = (request.uri().clone(), |status: u16| Response::builder().status(status));
        if let Some((_, amiss)) = self.amiss.lock().unwrap().filter(|it| address.to_string().contains(it.0)) {
            return reply(status(amiss), PAGE.as_bytes());
        }
        let query =
            BTreeMap::from_iter(url::form_urlencoded::parse(address.query().unwrap_or("").as_bytes()));
        let name = percent_decode_str(address.path()).decode_utf8().unwrap().replace("/bucket/", "");
        if request.method() == Method::PUT {
            if self.puts_a_write_off() {
                return reply(status(429), b"<Error><Code>TooManyRequests</Code></Error>");
            }
            if !self.carries_a_write().await {
                return reply(status(400), b"<Error><Code>RequestTimeout</Code></Error>");
            }
            if request.headers().contains_key("if-none-match")
                && self.files.lock().unwrap().contains_key(&name)
            {
                return reply(status(412), b"<Error><Code>PreconditionFailed</Code></Error>");
            }
            let body = http_body_util::BodyExt::collect(request.into_body()).await.unwrap().to_bytes();
            self.files.lock().unwrap().insert(name, body.into());
            return reply(status(200).header("etag", "1"), &[]);
        }
        let mut files = self.files.lock().unwrap();
        if request.method() == Method::DELETE {
            files.remove(&name);
            return reply(status(204), &[]);
        } else if request.method() == Method::POST {
            return reply(status(501), b"<Error><Code>NotImplemented</Code></Error>");
        }
        if let Some(prefix) = query.get("prefix") {
            let after = query.get("start-after").map_or("", |it| it);
            let names = files.iter().filter(|(it, _)| it.starts_with(&**prefix) && it.as_str() > after);
            let hidden = self.denies.lock().unwrap().filter(|_| *self.hides.lock().unwrap());
            let names = names.filter(move |(name, _)| hidden.is_none_or(|it| !name.starts_with(it)));
            let date = "<LastModified>2026-01-01T00:00:00Z</LastModified>";
            let most = self.lists_at_most.lock().unwrap().unwrap_or(usize::MAX);
            let more = format!("<IsTruncated>{}</IsTruncated>", names.clone().count() > most);
            let rows = String::from_iter(names.take(most).map(|(it, bytes)| {
                format!("<Contents><Key>{it}</Key><Size>{}</Size>{date}</Contents>", bytes.len())
            }));
            return reply(
                status(200),
                format!("<ListBucketResult>{more}{rows}</ListBucketResult>").as_bytes(),
            );
        }
        let is_cut_short = self.cuts_short.lock().unwrap().as_mut().is_some_and(|it| it.f32() < 0.3);
        let is_denied = self.denies.lock().unwrap().is_some_and(|it| name.starts_with(it));
        match files.get(&name).filter(|_| !is_denied).map(|it| &it[..it.len() >> u8::from(is_cut_short)]) {
            Some(bytes) => reply(status(200).header("etag", "1"), bytes),
            None => reply(status(404), b"<Error><Code>NoSuchKey</Code></Error>"),
        }
    }
}

fn is_out_of_reach<T>(read: Result<T, HistoryError>) -> bool {
    read.is_err_and(|error| !error.is_in_the_history())
}

#[test]
fn a_proxys_page_is_taken_neither_for_a_listing_nor_for_a_file_nor_for_its_absence() {
    let (bucket, history) = Bucket::with_checkpoints("show");
    for status in [200, 404] {
        bucket.answers("", status);
        assert!(is_out_of_reach(history.checkpoints()), "{status}");
        assert!(is_out_of_reach(history.file(Kind::Checkpoint, Tick(300))), "{status}");
    }
}

#[test]
fn a_bare_404_counts_only_if_the_listing_agrees() {
    let (bucket, history) = Bucket::with_checkpoints("show");
    bucket.answers(".bin", 404);
    assert!(is_out_of_reach(history.checkpoint(Tick(300))));
    for tick in [0, 450, 900] {
        assert!(matches!(history.checkpoint(Tick(tick)), Err(HistoryError::Hole(_))));
    }
}

#[test]
fn a_file_that_is_withheld_is_passed_over_only_on_request_and_only_if_others_are_given() {
    let (bucket, history) = Bucket::with_checkpoints("show");
    bucket.answers("300.bin", 500);
    assert!(is_out_of_reach(history.checkpoint(Tick(300))));

    let history = history.passing_over_withheld_files();
    bucket.answers(".bin", 500);
    assert!(is_out_of_reach(history.checkpoint(Tick(300))));
    bucket.answers("300.bin", 500);
    assert!(matches!(history.checkpoint(Tick(300)), Err(HistoryError::Damaged(..))));
}

#[test]
fn a_read_that_is_cut_short_or_denied_is_never_taken_for_a_lost_file() {
    let (bucket, history) = Bucket::with_checkpoints("show");
    *bucket.cuts_short.lock().unwrap() = Some(fastrand::Rng::with_seed(1));
    let file = StoredFile::checkpoint(&Header::new(&lineage(1), "test"), &full_checkpoint(300), &[]);
    for _ in 0..100 {
        assert_eq!(history.checkpoint(Tick(300)).unwrap(), full_checkpoint(300));
        assert_eq!(history.file(Kind::Checkpoint, Tick(300)).unwrap(), file);
        history.put(std::slice::from_ref(&file)).unwrap();
    }
    *bucket.denies.lock().unwrap() = Some("show/checkpoints/");
    assert!(is_out_of_reach(history.checkpoint(Tick(300))));
}

#[test]
fn a_prefix_is_used_as_it_is_written_unless_history_was_begun_under_its_escaped_form() {
    let (bucket, _) = Bucket::with_checkpoints("bühne/1");
    assert_eq!(bucket.open("bühne/1").checkpoints().unwrap().len(), 2);
    let files = std::mem::take(&mut *bucket.files.lock().unwrap());
    assert!(files.keys().all(|name| name.starts_with("bühne/1/checkpoints/")), "{:?}", files.keys());

    bucket
        .files
        .lock()
        .unwrap()
        .extend(files.into_iter().map(|(name, it)| (name.replace('ü', "%C3%BC"), it)));
    assert_eq!(bucket.open("bühne/1").checkpoint(Tick(300)).unwrap(), full_checkpoint(300));
}

#[test]
fn files_that_have_failed_together_are_sent_one_at_a_time() {
    let history = Bucket { thin_link: Some(Arc::default()), ..Bucket::default() }.open("show");
    let mut upload = Upload::clone(&first_upload(1));
    upload.tick_logs.extend((2..=3).flat_map(|seed| noisy_pages(1, 10, seed)));
    for (tick_log, tick) in upload.tick_logs.iter_mut().zip(1..) {
        Arc::make_mut(&mut tick_log.tick_events).tick = Tick(tick);
    }
    let mut uploader = Uploader::new(Sharing::Shared, "test");
    assert!(is_out_of_reach(uploader.ship(&history, &upload)));
    uploader.ship(&history, &upload).unwrap();
    assert_eq!(history.segments().unwrap().len(), 3);
}

#[test]
fn a_listing_that_is_cut_short_is_not_taken_for_the_whole() {
    let (bucket, history) = Bucket::with_checkpoints("show");
    *bucket.lists_at_most.lock().unwrap() = Some(2);
    assert_eq!(history.checkpoints().unwrap().len(), 2);
    *bucket.lists_at_most.lock().unwrap() = Some(1);
    assert!(is_out_of_reach(history.checkpoints()));
}

#[test]
fn files_are_deleted_from_a_bucket_that_cannot_do_so_in_bulk() {
    let (_bucket, history) = Bucket::with_checkpoints("show");
    history.delete([300, 600].map(|it| Kind::Checkpoint.name(Tick(it))).into()).unwrap();
    assert_eq!(history.checkpoints().unwrap(), []);
}
