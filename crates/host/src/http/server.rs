//! Takes connections, in a bounded amount of memory and with a bounded number of threads.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use http_body_util::{BodyExt, Full, Limited};
use hyper::body::{Bytes, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use super::arrival::{FirstByte, Records, Stamped, Stamps, Vigil};
use super::places::{Places, Progress, Stage};
use super::{Line, Method, Reply, Request, Route, WAITED_MS};
use crate::priority::Priority;

/// Requests that are being answered. Others wait their turn.
const MOST_AT_ONCE: usize = 48;
/// Before the connections that are open have their turn. If those are busy and fewer were taken, the kernel's queue would
/// fill, and it drops whoever comes next.
const ACCEPTED_AT_ONCE: u64 = 32;
/// For a handshake, a request's head, its body, and the pause before the next.
const PATIENCE: Duration = Duration::from_secs(10);
const MOST_HEAD_BYTES: usize = 16 << 10;
/// Room for a venue of two thousand blocks.
pub const MOST_BODY_BYTES: usize = 256 << 10;
/// The first byte of a TLS handshake. No HTTP request begins with it.
const TLS_HANDSHAKE: u8 = 22;

struct Server {
    route: Box<dyn Route>,
    tls: Option<TlsAcceptor>,
    turns: Arc<Semaphore>,
    stamps: Stamps,
}

/// What is known of a connection, beside what it says.
struct Caller {
    is_secure: bool,
    socket: std::net::TcpStream,
    first_byte: FirstByte,
    progress: Progress,
}

/// Serves until the process ends. With `tls` the port speaks both, and [`Request::is_secure`] tells which.
pub fn serve(
    listener: std::net::TcpListener,
    tls: Option<Arc<ServerConfig>>,
    priority: Option<Priority>,
    route: impl Route + 'static,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let stamps = Stamps::of(&listener)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().thread_name("http").build()?;
    let listener = {
        let _inside = runtime.enter();
        TcpListener::from_std(listener)?
    };
    let turns = Semaphore::new(MOST_AT_ONCE).into();
    let server = Arc::new(Server { route: Box::new(route), tls: tls.map(TlsAcceptor::from), turns, stamps });
    std::thread::Builder::new().name("http".into()).spawn(move || {
        priority.into_iter().for_each(Priority::assume);
        runtime.block_on(server.accept(listener))
    })?;
    Ok(())
}

impl Server {
    async fn accept(self: Arc<Server>, listener: TcpListener) {
        let mut places = Places::default();
        let mut vigil = Vigil::since(Instant::now());
        for nth in 1_u64.. {
            let accepted = match self.route.dates_requests() {
                true => vigil.over(&listener, listener.accept()).await,
                false => listener.accept().await,
            };
            let Ok((stream, from)) = accepted else {
                // Probably out of file descriptors, and trying again at once would spin.
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            };
            let progress = Progress::new();
            let task = tokio::spawn(self.clone().greet(stream, vigil.empty_at, progress.clone()));
            places.enter(from.into(), progress, task.abort_handle());
            // So that whoever has already asked is read before they could be pushed out.
            if nth.is_multiple_of(ACCEPTED_AT_ONCE) {
                tokio::task::yield_now().await;
            }
        }
    }

    /// The caller had not come by `absent_at`.
    async fn greet(
        self: Arc<Server>,
        stream: TcpStream,
        absent_at: Instant,
        progress: Progress,
    ) -> io::Result<()> {
        let (mut first, mut vigil) = ([0], Vigil::since(absent_at));
        stream.set_nodelay(true)?;
        timeout(PATIENCE, vigil.over(&stream, stream.peek(&mut first))).await??;
        progress.set(Stage::Speaking);
        let socket = socket2::SockRef::from(&stream).try_clone()?.into();
        let tls = self.tls.as_ref().filter(|_| first == [TLS_HANDSHAKE]);
        // A handshake goes no further without our reply, so the kernel's stamp is that of its beginning. That is
        // the better date, as strangers can keep the listener's queue from ever being empty.
        vigil.empty_at = match self.stamps.arrival(&stream) {
            Some(stamp) if tls.is_some() => stamp,
            stamp => vigil.empty_at.min(stamp.unwrap_or(vigil.empty_at)),
        };
        let caller = Caller { is_secure: tls.is_some(), socket, first_byte: FirstByte::default(), progress };
        let records = tls.map(|_| Records::default());
        let stream = Stamped { stream, vigil, first_byte: &caller.first_byte, records };
        match tls {
            Some(tls) => self.converse(timeout(PATIENCE, tls.accept(stream)).await??, &caller).await,
            None => self.converse(stream, &caller).await,
        }
    }

    async fn converse(
        self: &Arc<Server>,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        caller: &Caller,
    ) -> io::Result<()> {
        let (defer, deferred) = std::sync::mpsc::channel();
        let answer = async |request, began| {
            let reply = self.clone().respond(request, began, caller).await;
            caller.progress.set(Stage::Speaking);
            let mut response = hyper::Response::builder().status(reply.status);
            if let Some(work) = reply.afterwards {
                defer.send(work).expect("the connection outlasts its requests");
                response = response.header("connection", "close");
            }
            if reply.status == 401 {
                response = response.header("www-authenticate", "Bearer");
            }
            // Most answers depend on who asks, so a proxy may keep only those that say so.
            if reply.headers.iter().all(|(name, _)| *name != "cache-control") {
                response = response.header("cache-control", "no-store");
            }
            for (name, value) in reply.headers {
                response = response.header(name, value);
            }
            let response = response.body(Full::new(Bytes::from(reply.body)));
            Ok::<_, Infallible>(response.expect("our headers are ASCII"))
        };
        let service = service_fn(|request| answer(request, caller.first_byte.take()));
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(MOST_HEAD_BYTES);
        let served = http.serve_connection(TokioIo::new(stream), service).await;
        deferred.try_iter().for_each(|work| work());
        served.map_err(io::Error::other)
    }

    async fn respond(
        self: Arc<Server>,
        request: hyper::Request<Incoming>,
        began: Option<Instant>,
        caller: &Caller,
    ) -> Reply {
        let Caller { is_secure, ref socket, ref first_byte, ref progress } = *caller;
        let (head, body) = request.into_parts();
        let waited = head.headers.get(WAITED_MS).and_then(|it| it.to_str().ok()?.parse::<u32>().ok());
        let said = waited.and_then(|ms| Instant::now().checked_sub(Duration::from_millis(ms.into())));
        let Ok(Ok(body)) = timeout(PATIENCE, Limited::new(body, MOST_BODY_BYTES).collect()).await else {
            return Reply::text(413, &format!("Send a whole body of at most {MOST_BODY_BYTES} bytes."));
        };
        first_byte.end_request().await;
        let made = said.into_iter().chain(began).min().unwrap_or_else(Instant::now);
        // This future is dropped when the caller hangs up.
        let open = Arc::new(());
        let request = Request {
            // Hyper leaves the body out of the reply.
            method: if head.method == Method::HEAD { Method::GET } else { head.method },
            path: head.uri.path().into(),
            query: head.uri.query().unwrap_or_default().into(),
            headers: head.headers,
            body: body.to_bytes().into(),
            is_secure,
            line: Some(Line { made, open: Arc::downgrade(&open) }),
        };
        // The work holds its turn even if its caller hangs up.
        let turn = self.turns.clone().acquire_owned().await;
        // If we have stood still, its caller may have given up long ago. Hyper would notice only after the work has begun.
        if socket.peek(&mut [0]).map_or_else(|error| error.kind() != io::ErrorKind::WouldBlock, |it| it == 0)
        {
            return Reply::text(400, "Keep the connection open until the request has been answered.");
        }
        progress.set(Stage::BeingAnswered);
        let work = tokio::task::spawn_blocking(move || (self.route.answer(&request), drop(turn)).0);
        let reply =
            work.await.ok().flatten().unwrap_or_else(|| Reply::text(404, "There is nothing at this path."));
        if !reply.held_for.is_zero() {
            tokio::time::sleep(reply.held_for).await;
        }
        reply
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;
    use crate::config::{Ports, Size};
    use crate::http::places::{MOST_SILENT, MOST_SPEAKING};
    use crate::{Config, keys};

    struct Sizes;

    impl Route for Sizes {
        fn answer(&self, request: &Request) -> Option<Reply> {
            Some(Reply::content(
                "text/plain",
                vec![b'!'; if request.path == "/large" { 32 << 20 } else { 1 }],
            ))
        }
    }

    #[test]
    fn head_is_answered_as_get_is_and_a_401_names_its_scheme() {
        struct Locked;

        impl Route for Locked {
            fn answer(&self, request: &Request) -> Option<Reply> {
                (request.method == Method::GET).then(|| Reply::text(401, "no"))
            }
        }

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (mut stream, mut reply) =
            (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), String::new());
        serve(listener, None, None, Locked).unwrap();
        stream.write_all(b"HEAD / HTTP/1.0\r\n\r\n").unwrap();
        stream.read_to_string(&mut reply).unwrap();
        assert!(reply.contains("www-authenticate: Bearer") && reply.ends_with("\r\n\r\n"), "{reply}");
    }

    #[test]
    fn callers_that_say_nothing_or_read_nothing_keep_nobody_waiting() {
        crate::process::allow_many_sockets();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        serve(listener, None, None, Sizes).unwrap();
        let call = |words: &str| {
            let mut stream = TcpStream::connect(address).unwrap();
            stream.write_all(words.as_bytes()).unwrap();
            stream
        };
        // Of each kind, more than there are places.
        let _idlers =
            Vec::from_iter((0..2 * (MOST_SILENT + MOST_SPEAKING)).map(|nth| call(["", "GET /hea"][nth % 2])));
        let (_deaf, mut slow) = (call("GET /large HTTP/1.0\r\n\r\n"), call("GET /hea"));

        let mut replies = String::new();
        call("GET /healthz HTTP/1.0\r\n\r\n").read_to_string(&mut replies).unwrap();
        // It came earlier, so a server that took one at a time would have given it up by now.
        slow.write_all(b"lthz HTTP/1.0\r\n\r\n").unwrap();
        slow.read_to_string(&mut replies).unwrap();
        assert_eq!(replies.matches("200 OK").count(), 2, "{replies}");
    }

    #[test]
    fn a_request_that_has_lain_here_until_its_caller_gave_up_is_not_carried_out() {
        struct Paths(std::sync::mpsc::Sender<String>);

        impl Route for Paths {
            fn answer(&self, request: &Request) -> Option<Reply> {
                self.0.send(request.path.clone()).ok().map(|()| Reply::text(200, "done"))
            }
        }

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let call = |path: &str, bytes: usize| {
            let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            write!(stream, "POST {path} HTTP/1.1\r\nContent-Length: {bytes}\r\n\r\n{:bytes$}", "").unwrap();
            stream
        };
        let mut gone = [0, 20, 30_000].map(|bytes| call("/given-up", bytes));
        gone.iter().for_each(|stream| stream.shutdown(std::net::Shutdown::Write).unwrap());
        let (tell, paths) = std::sync::mpsc::channel();
        serve(listener.try_clone().unwrap(), None, None, Paths(tell)).unwrap();
        gone.iter_mut().for_each(|stream| _ = stream.read_to_end(&mut Vec::new()));

        call("/wanted", 20).read_exact(&mut [0]).unwrap();
        assert_eq!(Vec::from_iter(paths.try_iter()), ["/wanted"]);
    }

    #[test]
    fn no_cache_may_keep_an_answer_unless_its_route_says_so() {
        struct Pages;

        impl Route for Pages {
            fn answer(&self, request: &Request) -> Option<Reply> {
                let mut reply = Reply::text(200, "done");
                reply.headers.extend((request.path == "/page").then(|| ("cache-control", "no-cache".into())));
                Some(reply)
            }
        }

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        serve(listener, None, None, Pages).unwrap();
        for (path, rule) in [("/api/v1/events", "no-store"), ("/page", "no-cache")] {
            let mut stream = std::net::TcpStream::connect(address).unwrap();
            write!(stream, "GET {path} HTTP/1.1\r\nConnection: close\r\n\r\n").unwrap();
            let answer = io::read_to_string(stream).unwrap();
            assert_eq!(
                Vec::from_iter(answer.lines().filter_map(|it| it.strip_prefix("cache-control: "))),
                [rule]
            );
        }
    }

    #[test]
    fn a_request_is_as_old_as_its_first_byte_or_as_whoever_passes_it_on_says() {
        struct Dates(std::sync::mpsc::Sender<Instant>);

        impl Route for Dates {
            fn answer(&self, request: &Request) -> Option<Reply> {
                self.0.send(request.made()).ok().map(|()| Reply::text(200, "done"))
            }
        }

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stamps = Stamps::of(&listener).unwrap();
        let call = || {
            let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            stream.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
            stream
        };
        // The kernel takes a moment to begin stamping.
        while !stamps.has_stamped(&(call(), listener.accept().unwrap().0).1) {}

        // This server has stood still for a second.
        let (mut stream, (tell, dates)) = (call(), std::sync::mpsc::channel());
        std::thread::sleep(Duration::from_secs(1));
        let woke = Instant::now();
        serve(listener, None, None, Dates(tell)).unwrap();
        assert!(dates.recv().unwrap() < woke);

        let mut ask = |headers: &str| {
            let before = Instant::now();
            write!(stream, "GET / HTTP/1.1\r\n{headers}\r\n").unwrap();
            (before, dates.recv().unwrap(), Instant::now())
        };
        let (before, made, _) = ask("");
        assert!(made + Duration::from_millis(500) > before, "the next request is dated anew");
        let (_, made, after) = ask("Waited-Ms: 5000\r\n");
        assert!(made + Duration::from_secs(5) <= after);
    }

    /// Its runtime stands still while the test does not drive it, as a process does that is paused.
    #[test]
    fn a_request_that_lay_here_in_a_pause_is_not_dated_by_what_came_after_it() {
        struct Dates(std::sync::mpsc::Sender<(String, Instant)>);

        impl Route for Dates {
            fn answer(&self, request: &Request) -> Option<Reply> {
                self.0.send((request.path.clone(), request.made())).ok().map(|()| Reply::text(200, "done"))
            }
        }

        let (get, unban) = ("GET /bans HTTP/1.1\r\n\r\n", "DELETE /unban HTTP/1.1\r\n\r\n");
        let ways = [unban.split_at(9), (unban, get), (&format!("{get}{unban}"), "")];
        for ((early, late), is_kept) in ways.into_iter().flat_map(|way| [(way, true), (way, false)]) {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let (address, (tell, dates)) = (listener.local_addr().unwrap(), std::sync::mpsc::channel());
            listener.set_nonblocking(true).unwrap();
            let (turns, stamps) = (Semaphore::new(1).into(), Stamps::of(&listener).unwrap());
            let server = Arc::new(Server { route: Box::new(Dates(tell)), tls: None, turns, stamps });
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            runtime
                .spawn(async { server.accept(tokio::net::TcpListener::from_std(listener).unwrap()).await });
            let run_until = |path: &str| loop {
                runtime.block_on(async { tokio::time::sleep(Duration::from_millis(1)).await });
                if let Some((_, made)) = dates.try_iter().find(|it| it.0 == path) {
                    break made;
                }
            };
            let mut first = TcpStream::connect(address).unwrap();
            first.write_all(get.as_bytes()).unwrap();
            run_until("/bans");

            let mut stream = if is_kept { first } else { TcpStream::connect(address).unwrap() };
            stream.set_nodelay(true).unwrap();
            stream.write_all(early.as_bytes()).unwrap();
            std::thread::sleep(Duration::from_millis(20));
            let banned = Instant::now();
            stream.write_all(late.as_bytes()).unwrap();
            assert!(run_until("/unban") < banned, "{early:?} and then {late:?}");
        }
    }

    #[test]
    fn a_request_whose_first_part_was_read_with_the_one_before_is_as_old_as_that_part() {
        struct Dates(std::sync::mpsc::Sender<Instant>);

        impl Route for Dates {
            fn answer(&self, request: &Request) -> Option<Reply> {
                self.0.send(request.made()).ok().map(|()| Reply::text(200, "done"))
            }
        }

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        stream.write_all(b"GET /bans HTTP/1.1\r\n\r\nDELETE /u").unwrap();
        stream.set_nonblocking(true).unwrap();
        listener.set_nonblocking(true).unwrap();
        let (tell, dates) = std::sync::mpsc::channel();
        let (turns, stamps) = (Semaphore::new(1).into(), Stamps::of(&listener).unwrap());
        let server = Arc::new(Server { route: Box::new(Dates(tell)), tls: None, turns, stamps });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.spawn(async { server.accept(tokio::net::TcpListener::from_std(listener).unwrap()).await });
        let run_for = |ms| runtime.block_on(async { tokio::time::sleep(Duration::from_millis(ms)).await });
        while stream.peek(&mut [0]).is_err() {
            run_for(1);
        }
        dates.try_recv().unwrap();

        let banned = Instant::now();
        // However late it is woken, a look at the socket is due in the first of these, and has been taken by the last.
        (0..3).for_each(|_| run_for(60));
        stream.write_all(b"nban HTTP/1.1\r\n\r\n").unwrap();
        let made = (0..60_000).find_map(|_| (run_for(1), dates.try_recv().ok()).1).unwrap();
        assert!(made < banned, "it is dated by its rest");
    }

    /// Each request is a record of its own, and the second is cut at so many bytes. If none has come, it is dated anew.
    #[test]
    fn a_request_over_tls_is_as_old_as_its_first_part_wherever_its_record_is_cut() {
        struct Dates(std::sync::mpsc::Sender<Instant>);

        impl Route for Dates {
            fn answer(&self, request: &Request) -> Option<Reply> {
                self.0.send(request.made()).ok().map(|()| Reply::text(200, "done"))
            }
        }

        let (folder, size) = (tempfile::tempdir().unwrap(), Size::for_this_computer(1, 0));
        let mut config = Config::new(folder.path().join("cluster.toml"), size.layout());
        config.place(size, Ports::on_hosts(&vec!["host".into(); size.machines.into()], 7000)).unwrap();
        keys::make_missing(&config).unwrap();
        let part = "director-0";
        let ours = keys::Credentials::load(&config.keys_folder(), part).unwrap().monitor;
        let firsts = [
            "GET / HTTP/1.1\r\n\r\n",
            "PUT / HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}",
            "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n",
        ];
        for (first, cut) in firsts.into_iter().flat_map(|first| [0, 1, 5, 20].map(|cut| (first, cut))) {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (tell, dates) = std::sync::mpsc::channel();
            serve(listener, Some(ours.clone()), None, Dates(tell)).unwrap();
            let theirs = keys::monitor_client(&config).unwrap();
            let mut tls = rustls::ClientConnection::new(theirs, keys::server_name(part)).unwrap();
            tls.complete_io(&mut stream).unwrap();
            let [first_record, unban] = [first, "DELETE /unban HTTP/1.1\r\n\r\n"].map(|request| {
                let mut record = Vec::new();
                tls.writer().write_all(request.as_bytes()).unwrap();
                tls.write_tls(&mut record).unwrap();
                record
            });
            let sent = Instant::now();
            stream.write_all(&[&first_record, &unban[..cut]].concat()).unwrap();
            dates.recv().unwrap();
            let banned = Instant::now();
            std::thread::sleep(Duration::from_millis(120));
            stream.write_all(&unban[cut..]).unwrap();
            let made = dates.recv().unwrap();
            assert!(if cut == 0 { made > sent } else { made < banned }, "{first:?}, and {cut} bytes");
        }
    }

    #[test]
    fn a_reply_that_is_held_comes_no_sooner_and_takes_no_turn_meanwhile() {
        struct Held(std::sync::mpsc::Sender<()>);

        impl Route for Held {
            fn answer(&self, request: &Request) -> Option<Reply> {
                let held_for = Duration::from_millis(request.query.parse().unwrap());
                self.0.send(()).ok().map(|()| Reply { held_for, ..Reply::text(200, "done") })
            }
        }

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, (tell, answered)) = (listener.local_addr().unwrap(), std::sync::mpsc::channel());
        serve(listener, None, None, Held(tell)).unwrap();
        let call = |ms: u32| {
            let mut stream = TcpStream::connect(address).unwrap();
            stream.write_all(format!("DELETE /?{ms} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
            answered.recv_timeout(Duration::from_secs(60)).expect("it has had its turn");
            stream
        };
        let _unbans = Vec::from_iter((0..MOST_AT_ONCE).map(|_| call(3_600_000)));
        let (began, mut reply) = (Instant::now(), String::new());
        call(100).read_to_string(&mut reply).unwrap();
        assert!(reply.contains("200 OK") && began.elapsed() >= Duration::from_millis(100), "{reply}");
    }

    /// A stranger can make each round long, by sending many requests on each connection.
    #[test]
    fn callers_who_wait_to_be_accepted_do_not_take_a_round_of_all_connections_each() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let _callers =
            Vec::from_iter((0..100).map(|_| TcpStream::connect(listener.local_addr().unwrap()).unwrap()));
        listener.set_nonblocking(true).unwrap();
        let (turns, stamps) = (Semaphore::new(1).into(), Stamps::of(&listener).unwrap());
        let server = Arc::new(Server { route: Box::new(Sizes), tls: None, turns, stamps });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            tokio::spawn(server.clone().accept(tokio::net::TcpListener::from_std(listener).unwrap()));
            let (accepted, mut rounds) = (|| Arc::strong_count(&server) - 2, 0);
            while accepted() < 50 {
                rounds += usize::from(accepted() > 0);
                tokio::task::yield_now().await;
            }
            assert!(rounds < 10, "{rounds}");
        });
    }

    #[test]
    fn a_flood_of_silent_callers_cuts_off_no_request_that_is_being_answered() {
        use std::sync::mpsc::{Receiver, Sender, channel};

        struct Slow(Sender<()>, std::sync::Mutex<Receiver<()>>);

        impl Route for Slow {
            fn answer(&self, request: &Request) -> Option<Reply> {
                if request.path == "/ban" {
                    self.0.send(()).unwrap();
                    self.1.lock().unwrap().recv().unwrap();
                }
                Some(Reply::text(200, "done"))
            }
        }

        crate::process::allow_many_sockets();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, (begin, begun), (end, ended)) = (listener.local_addr().unwrap(), channel(), channel());
        serve(listener, None, None, Slow(begin, ended.into())).unwrap();
        let call = |words: &str| {
            let mut stream = TcpStream::connect(address).unwrap();
            stream.write_all(words.as_bytes()).unwrap();
            stream
        };
        let mut steward = call("PUT /ban HTTP/1.0\r\n\r\n");
        begun.recv().unwrap();
        let mut idlers = Vec::new();
        while idlers.len() <= MOST_SILENT {
            idlers.extend((0..64).map(|_| call("")));
            // Once this is answered, those have all been taken.
            call("GET / HTTP/1.0\r\n\r\n").read_to_end(&mut Vec::new()).unwrap();
        }
        assert_eq!(idlers[0].read(&mut [0]).unwrap(), 0, "the oldest has been pushed out");
        end.send(()).unwrap();
        let mut reply = String::new();
        steward.read_to_string(&mut reply).unwrap();
        assert!(reply.contains("200 OK"), "{reply:?}");
    }
}
