//! What couriers do to a store that is somebody else's, has lost files, or misbehaves.

mod forks;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Instant;

use quayside_archive::{Completion, Unbroken};
use quayside_cluster::protocol::lineage::Start;
use quayside_cluster::protocol::message::HistoryFiles;
use quayside_host::Config;
use quayside_host::config::Size;

use super::*;

/// A cluster's archive, as far as its store can tell.
struct Writer {
    uploader: Uploader,
    lineage: Lineage,
    reached: (Tick, Head),
    seed: u64,
}

impl Writer {
    fn new(world: u64) -> Writer {
        let uploader = Uploader::new(Sharing::Shared, "test");
        Writer { uploader, lineage: lineage(world), reached: Default::default(), seed: world }
    }

    /// The same archive, started again.
    fn restarted(&self, sharing: Sharing) -> Writer {
        Writer { uploader: Uploader::new(sharing, "another build"), ..*self }
    }

    /// A cluster that runs from a backup, with other players.
    fn copied(&self, sharing: Sharing) -> Writer {
        let mut copy = Writer { seed: 99, ..self.restarted(sharing) };
        copy.lineage.add(Start::new(77, Some(self.lineage.cluster)));
        copy
    }

    /// One that cannot tell that it is a copy.
    fn snapshot(&self, sharing: Sharing) -> Writer {
        let mut copy = Writer { seed: 98, ..self.restarted(sharing) };
        copy.lineage.add(Start::new(78, None));
        copy
    }

    /// As `quayside claim`, if no archive remembers the store's last file.
    fn claim(&self, history: &History) -> Result<Claimed, HistoryError> {
        history.hand_to(&self.lineage, self.reached.1.into(), |_, _| false)
    }

    /// The same with `--same-history`.
    fn claim_on_trust(&self, history: &History) -> Result<Claimed, HistoryError> {
        history.hand_to(&self.lineage, self.reached.1.into(), |_, _| true)
    }

    /// It opens at the tick that this one has reached.
    fn next_generation(&self, history: &History) -> Writer {
        let (lineage, (tick, head)) =
            (Lineage::of_generation(self.lineage.world, 2, StartId(2)), self.reached);
        let earlier = Header::new(&self.lineage, "test");
        let opening = Opening { tick, after: (tick, head.link), earlier, ..Opening::default() };
        let (file, link) = StoredFile::opening(&Header::new(&lineage, "test"), &opening);
        let checkpoint =
            StoredFile::checkpoint(&Header::new(&lineage, "test"), &full_checkpoint(tick.0), &[]);
        history.put(&[checkpoint, file]).unwrap();
        Writer { lineage, reached: (tick, Head::at(tick, link)), ..self.restarted(Sharing::Shared) }
    }

    /// The same, by an `upgrade` that has run to its end.
    fn upgraded(&self, history: &History) -> Writer {
        let next = self.next_generation(history);
        history.pass_on_to(&next.lineage).unwrap();
        next
    }

    /// What it reports after a restart, when it remembers nothing that it could write again.
    fn survey_afresh(&mut self, history: &History) -> Option<String> {
        *self = self.restarted(Sharing::Shared);
        self.ship(history, 1).unwrap();
        self.uploader.survey(history)
    }

    fn ship(&mut self, history: &History, segments: usize) -> Result<(), HistoryError> {
        let (tick, after) = self.reached;
        let tick_logs = (0..segments).flat_map(|_| noisy_pages(5, 10, self.seed)).zip(tick.0 + 1..);
        let at = |(tick_log, tick): (TickLog, u64)| TickLog {
            tick_events: TickEvents { tick: Tick(tick), ..TickEvents::default() }.into(),
            ..tick_log
        };
        let history_checkpoint = Some((full_checkpoint(tick.0 + 30), Default::default()));
        let upload = Upload {
            lineage: self.lineage,
            after,
            tick_logs: tick_logs.map(at).collect(),
            history_checkpoint,
            receipt: Some(Receipt {
                starts: self.lineage.starts,
                start: self.lineage.last_start(),
                ..RECEIPT
            }),
        };
        self.reached = (upload.last(), self.uploader.ship(history, &upload)?);
        Ok(())
    }
}

/// The last tick, if all is whole.
fn read_through(history: &History) -> Result<Tick, HistoryError> {
    let stretch = history.stretches()?.pop().unwrap();
    history.follow(&stretch, Tick::OPENING).try_for_each(|segment| segment.map(drop)).map(|()| stretch.last)
}

fn everything(history: &History) -> (Option<Claim>, Vec<StoredFile>) {
    let of = |kind| {
        history.ticks(kind).unwrap().into_iter().map(move |(tick, _)| history.file(kind, tick).unwrap())
    };
    (history.claim().unwrap(), of(Kind::Segment).chain(of(Kind::Checkpoint)).collect())
}

fn folder_store() -> (tempfile::TempDir, History) {
    let folder = tempfile::tempdir().unwrap();
    let history = History::in_folder(folder.path()).unwrap();
    (folder, history)
}

fn segment_in(folder: &tempfile::TempDir, last: u64) -> PathBuf {
    folder.path().join(Kind::Segment.name(Tick(last)))
}

fn assert_has_one_live_cluster(history: &History) {
    let mut live = Writer::new(1);
    live.restarted(Sharing::Shared).ship(history, 1).unwrap();
    live.ship(history, 2).unwrap();
    let before = everything(history);

    let older = Writer { reached: (Tick(600), Head::at(Tick(600), Link::default())), ..Writer::new(2) };
    for mut stranger in [Writer::new(2), older] {
        let said = stranger.ship(history, 1).unwrap_err().to_string();
        let names = [live.lineage, stranger.lineage].map(|it| it.cluster.to_string());
        assert!(names.iter().all(|name| said.contains(name)), "{said}");
    }
    assert!(history.tree().unwrap().branches.is_empty());
    // The twins cannot tell that they are copies: they run from machines' images, say.
    let twin = |reached| Writer { seed: 5, reached, ..live.restarted(Sharing::Shared) };
    let parted = (live.reached.0, Head::at(live.reached.0, Link([1; 16])));
    for mut copy in [live.copied(Sharing::Shared), twin(Default::default()), twin(parted)] {
        copy.ship(history, 3).unwrap();
        assert!(copy.uploader.fork().is_some());
    }
    assert_eq!(everything(history), before);

    live.ship(history, 1).unwrap();
    assert_eq!(read_through(history).unwrap(), Tick(180));
    let inputs = |segment: Segment| Vec::from_iter(segment.entries.into_iter().map(|entry| entry.inputs));
    assert_eq!(
        inputs(history.segment(Tick(17)).unwrap()),
        inputs(Segment::of(&noisy_pages(5, 10, live.seed)))
    );
    assert_eq!(history.checkpoint(Tick(30)).unwrap(), full_checkpoint(30));
}

#[test]
fn a_folders_live_line_takes_nothing_from_another_world_or_from_a_copy_of_this_one() {
    assert_has_one_live_cluster(&folder_store().1);
}

#[test]
fn a_file_that_cannot_be_read_is_never_replaced() {
    for (name, is_claimed) in [(60, false), (120, true)] {
        let ((folder, history), mut live) = (folder_store(), Writer::new(1));
        if is_claimed {
            live.ship(&history, 1).unwrap();
        }
        history
            .put(&[StoredFile { name: Kind::Segment.name(Tick(name)), bytes: b"QSG\x09 later".into() }])
            .unwrap();
        assert!(live.ship(&history, 1).is_err_and(|error| error.is_in_the_history()));
        assert_eq!(fs::read(segment_in(&folder, name)).unwrap(), b"QSG\x09 later");
    }
}

#[test]
fn a_store_that_was_rolled_back_is_mended_or_refused_and_never_left_with_a_hole() {
    let ((folder, history), mut live) = (folder_store(), Writer::new(1));
    (0..4).for_each(|_| live.ship(&history, 1).unwrap());
    [180, 240].into_iter().for_each(|last| fs::remove_file(segment_in(&folder, last)).unwrap());

    assert!(matches!(live.restarted(Sharing::Shared).ship(&history, 1), Err(HistoryError::Hole(_))));
    assert_eq!(read_through(&history).unwrap(), Tick(120));
    live.ship(&history, 1).unwrap();
    assert_eq!(read_through(&history).unwrap(), Tick(300));
}

#[test]
fn an_empty_store_in_place_of_the_real_one_is_refused_until_an_operator_claims_it() {
    let (mut live, (_folder, empty)) = (Writer::new(1), folder_store());
    live.ship(&folder_store().1, 1).unwrap();
    assert!(matches!(live.ship(&empty, 1), Err(HistoryError::Hole(_))));
    assert_eq!(everything(&empty), (None, Vec::new()));

    live.claim(&empty).unwrap();
    live.ship(&empty, 1).unwrap();
    assert!(matches!(read_through(&empty), Err(HistoryError::Hole(_))));
}

#[test]
fn a_file_that_is_lost_from_the_middle_is_written_again_or_told_of_while_history_goes_on() {
    let ((folder, history), mut live) = (folder_store(), Writer::new(1));
    let go_on = |writer: &mut Writer| {
        (0..5).fold(None, |_, _| {
            writer.ship(&history, 1).unwrap();
            writer.uploader.survey(&history)
        })
    };
    assert_eq!(go_on(&mut live), None);
    fs::remove_file(segment_in(&folder, 120)).unwrap();
    assert_eq!((go_on(&mut live), read_through(&history).unwrap()), (None, Tick(600)));

    let mut live = live.restarted(Sharing::Shared);
    fs::remove_file(segment_in(&folder, 120)).unwrap();
    assert!(go_on(&mut live).is_some_and(|hole| hole.contains("120.bin")));
    live.claim(&history).unwrap();
    assert_eq!(go_on(&mut live), None);
}

#[test]
fn an_operator_gets_history_going_again_after_the_claim_or_the_last_segment_has_rotted() {
    for name in ["claims/000000000001.json".into(), Kind::Segment.name(Tick(120))] {
        let ((folder, history), mut live) = (folder_store(), Writer::new(1));
        live.ship(&history, 2).unwrap();
        fs::write(folder.path().join(&name), "rot").unwrap();
        let mut live = live.restarted(Sharing::Shared);
        assert!(matches!(live.ship(&history, 1), Err(HistoryError::Damaged(..))));
        live.claim(&history).unwrap();
        live.ship(&history, 1).unwrap();
        assert_eq!(fs::read(folder.path().join(name)).unwrap(), b"rot");
    }
}

#[test]
fn not_even_an_operator_can_claim_another_worlds_history_whose_claim_is_gone() {
    let (folder, history) = folder_store();
    Writer::new(1).ship(&history, 1).unwrap();
    fs::remove_dir_all(folder.path().join("claims")).unwrap();
    assert!(matches!(Writer::new(2).claim(&history), Err(HistoryError::Claimed(_))));
}

#[test]
fn a_checkpoint_can_be_rebuilt_though_the_first_segment_has_rotted() {
    let (folder, history) = folder_store();
    Writer::new(1).ship(&history, 2).unwrap();
    fs::write(segment_in(&folder, 60), "rot").unwrap();
    history
        .put(&[StoredFile::checkpoint(&Header::new(&lineage(1), "test"), &full_checkpoint(60), &[])])
        .unwrap();
    assert_eq!(
        history.replay_to(&history.last_stretch().unwrap(), Tick(60)).unwrap().lots(),
        full_checkpoint(60).lots
    );
}

/// A generation's last segment is named for the tick at which it would have been full.
#[test]
fn a_generation_goes_on_though_its_opening_has_the_tick_that_names_the_last_segment_before_it() {
    let ((_folder, history), mut live) = (folder_store(), Writer::new(1));
    live.ship(&history, 5).unwrap();
    live.next_generation(&history).ship(&history, 1).unwrap();
}

#[test]
fn a_reader_notices_a_segment_from_a_copy_or_from_another_world() {
    let ((folder, history), mut live) = (folder_store(), Writer::new(1));
    live.ship(&history, 3).unwrap();
    for mut stranger in [Writer::new(1).copied(Sharing::Shared), Writer::new(2)] {
        let (theirs, elsewhere) = folder_store();
        stranger.ship(&elsewhere, 3).unwrap();
        for last in [60, 120, 180] {
            let sound = fs::read(segment_in(&folder, last)).unwrap();
            fs::copy(segment_in(&theirs, last), segment_in(&folder, last)).unwrap();
            assert!(matches!(read_through(&history), Err(HistoryError::Fork(_))), "{last}");
            fs::write(segment_in(&folder, last), sound).unwrap();
        }
    }
    assert_eq!(read_through(&history).unwrap(), Tick(180));
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Manner {
    Sound,
    IgnoresConditions,
    /// Each write takes effect, and is answered with an error. Writes without a condition are forbidden.
    LosesAnswers,
    Fails,
    Slow,
}

const SLOW_REQUEST: Duration = Duration::from_millis(300);

/// A history in the real S3 server, behind a proxy whose manner can be changed.
fn s3_store(test: &str) -> (History, Arc<Mutex<Manner>>) {
    let server = std::env::var("AWS_ENDPOINT").unwrap().replace("http://", "");
    let (proxy, manner) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Mutex::new(Manner::Sound)));
    let (endpoint, now) = (format!("http://{}", proxy.local_addr().unwrap()), manner.clone());
    thread::spawn(move || {
        for caller in proxy.incoming() {
            let (server, manner) = (server.clone(), *now.lock().unwrap());
            thread::spawn(move || relay(caller?, &server, manner));
        }
    });
    let s3 = crate::archive::s3_setup::from_environment()
        .unwrap()
        .with_config("aws_endpoint".parse().unwrap(), endpoint);
    (History::in_s3(s3, "quayside", &format!("{test}-{}", std::process::id())).unwrap(), manner)
}

fn relay(mut caller: TcpStream, server: &str, manner: Manner) -> io::Result<()> {
    let mut request = BufReader::new(&caller);
    let mut head =
        Vec::from_iter((&mut request).lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    request.read_exact(&mut body)?;
    let is_write = head.first().is_some_and(|line| line.starts_with("PUT"));
    let is_condition = |line: &String| line.starts_with("if-none-match");
    let mut refuse =
        |code| write!(caller, "HTTP/1.1 {code} No\r\ncontent-length: 0\r\nconnection: close\r\n\r\n");
    match manner {
        Manner::Fails => return refuse(500),
        Manner::LosesAnswers if is_write && !head.iter().any(is_condition) => return refuse(403),
        Manner::IgnoresConditions => head.retain(|line| !is_condition(line)),
        Manner::Slow => thread::sleep(SLOW_REQUEST),
        _ => {}
    }
    let (mut server, mut answer) = (TcpStream::connect(server)?, Vec::new());
    server.write_all(&[(head.join("\r\n") + "\r\nconnection: close\r\n\r\n").as_bytes(), &body].concat())?;
    server.read_to_end(&mut answer)?;
    if manner == Manner::LosesAnswers && is_write { refuse(500) } else { caller.write_all(&answer) }
}

#[test]
#[ignore = "needs an S3 server: tools/test-s3 starts one, and ./test runs that"]
fn s3_has_one_live_cluster_even_if_it_ignores_conditions_or_loses_answers_and_forbids_overwriting() {
    for manner in [Manner::Sound, Manner::IgnoresConditions, Manner::LosesAnswers] {
        let (history, now) = s3_store(&format!("{manner:?}"));
        *now.lock().unwrap() = manner;
        assert_has_one_live_cluster(&history);
    }
}

#[test]
#[ignore = "needs an S3 server: tools/test-s3 starts one, and ./test runs that"]
fn s3_is_caught_up_with_after_it_has_failed_and_while_it_is_slow() {
    let ((history, manner), mut live) = (s3_store("outage"), Writer::new(1));
    live.ship(&history, 1).unwrap();
    *manner.lock().unwrap() = Manner::Fails;
    assert!(live.ship(&history, 1).is_err_and(|error| !error.is_in_the_history()));

    *manner.lock().unwrap() = Manner::Slow;
    let began = Instant::now();
    live.ship(&history, 16).unwrap();
    println!("16 segments took {:?}, at {SLOW_REQUEST:?} a request", began.elapsed());
    *manner.lock().unwrap() = Manner::Sound;
    assert_eq!(read_through(&history).unwrap(), Tick(17 * SEGMENT_TICKS));
}

#[test]
fn a_claim_accepts_only_what_was_missing_then_and_any_later_loss_is_told_of() {
    for (before, after) in [(None, 120), (Some(180), 120), (Some(180), 240), (Some(300), 60)] {
        let ((folder, history), mut live) = (folder_store(), Writer::new(1));
        live.ship(&history, 5).unwrap();
        before.into_iter().for_each(|last| fs::remove_file(segment_in(&folder, last)).unwrap());
        let mut moved = live.copied(Sharing::Shared);
        let claim = if before == Some(300) { Writer::claim_on_trust } else { Writer::claim };
        claim(&moved, &history).unwrap();
        assert_eq!(moved.survey_afresh(&history), None);

        fs::remove_file(segment_in(&folder, after)).unwrap();
        assert!(moved.survey_afresh(&history).is_some(), "{before:?}, and then {after}");
    }
}

#[test]
fn a_file_that_an_earlier_generation_loses_is_told_of_unless_it_was_lost_before_the_next_opened() {
    let ((folder, history), mut live) = (folder_store(), Writer::new(1));
    live.ship(&history, 5).unwrap();
    fs::remove_file(segment_in(&folder, 120)).unwrap();
    let mut next = live.upgraded(&history);
    assert_eq!(next.survey_afresh(&history), None);
    fs::remove_file(segment_in(&folder, 240)).unwrap();
    assert!(next.survey_afresh(&history).is_some_and(|hole| hole.contains("240.bin")));
}

/// The new generation has not claimed the store yet, as after a switch, or an `upgrade` that was killed.
#[test]
fn a_file_that_is_lost_between_an_opening_and_the_first_upload_is_told_of() {
    let ((folder, history), mut live) = (folder_store(), Writer::new(1));
    live.ship(&history, 5).unwrap();
    let mut next = live.next_generation(&history);
    fs::remove_file(segment_in(&folder, 120)).unwrap();
    assert!(next.survey_afresh(&history).is_some(), "the loss goes untold");
}

#[test]
fn a_loss_that_an_operator_has_accepted_stays_so_in_such_a_generation() {
    let ((folder, history), mut live) = (folder_store(), Writer::new(1));
    live.ship(&history, 5).unwrap();
    fs::remove_file(segment_in(&folder, 120)).unwrap();
    live.claim(&history).unwrap();
    assert_eq!(live.next_generation(&history).survey_afresh(&history), None);
}

#[test]
fn a_file_that_rots_is_told_of_until_it_is_put_back_or_accepted() {
    let ((folder, history), mut live) = (folder_store(), Writer::new(1));
    live.ship(&history, 5).unwrap();
    let mut live = live.next_generation(&history);
    // However few files a busy computer reads in a turn.
    let go_on = |writer: &mut Writer| {
        writer.ship(&history, 1).unwrap();
        (0..100).fold(None, |_, _| writer.uploader.survey(&history))
    };
    assert_eq!(go_on(&mut live), None);
    for name in
        [Kind::Segment.name(Tick(120)), Kind::Checkpoint.name(Tick(30)), Kind::Opening.name(Tick(300))]
    {
        let path = folder.path().join(&name);
        let sound = fs::read(&path).unwrap();
        let mut rotten = sound.clone();
        rotten[sound.len() - 1] ^= 1;
        fs::write(&path, rotten).unwrap();
        assert!(go_on(&mut live).is_some_and(|it| it.contains(&name)), "{name}");
        fs::write(&path, sound).unwrap();
        assert_eq!(go_on(&mut live), None);
    }

    fs::write(segment_in(&folder, 120), "rot").unwrap();
    live.claim(&history).unwrap();
    assert_eq!(go_on(&mut live), None);
    let first = Kind::Checkpoint.name(Tick(300));
    fs::remove_file(folder.path().join(&first)).unwrap();
    assert!(go_on(&mut live).is_some_and(|it| it.contains(&first)));
}

#[test]
fn a_file_that_cannot_be_read_at_all_is_told_of_and_does_not_stop_a_claim() {
    let ((folder, history), mut live) = (folder_store(), Writer::new(1));
    live.ship(&history, 5).unwrap();
    // To open a socket fails, as to read a bad sector does.
    fs::remove_file(segment_in(&folder, 120)).unwrap();
    let _socket = std::os::unix::net::UnixListener::bind(folder.path().join("s")).unwrap();
    fs::rename(folder.path().join("s"), segment_in(&folder, 120)).unwrap();
    let survey = |writer: &mut Writer| (0..100).fold(None, |_, _| writer.uploader.survey(&history));
    assert!(survey(&mut live).is_some_and(|it| it.contains("cannot read") && it.contains("120.bin")));
    live.claim(&history).unwrap();
    live.ship(&history, 1).unwrap();
    assert_eq!(survey(&mut live), None);
}

#[test]
fn an_upgrade_that_is_undone_deletes_no_file_that_another_has_stored_meanwhile() {
    let (_folder, history) = folder_store();
    let file = |last, byte| StoredFile { name: Kind::Segment.name(Tick(last)), bytes: vec![byte] };
    history.put(&[file(60, 1), file(120, 2)]).unwrap();
    history.take_back(&[&file(60, 1), &file(120, 1), &file(180, 1)]).unwrap();
    assert_eq!(history.segments().unwrap(), [(Tick(120), 1)]);
}

#[test]
fn only_a_later_generation_is_advised_to_claim_the_store() {
    let (first, second) = (lineage(1), Lineage::of_generation(WorldId(1), 2, StartId(2)));
    let advises =
        |holder, ours| Claim::after(None, holder).refuse(ours).to_string().contains("quayside claim");
    assert_eq!([advises(&first, &second), advises(&second, &first)], [true, false]);
}

#[test]
fn a_copy_is_unbroken_only_as_far_back_as_it_has_fetched() {
    let ((_whole, whole), (_own, own), mut live) = (folder_store(), folder_store(), Writer::new(1));
    live.ship(&whole, 5).unwrap();
    let mut next = live.next_generation(&whole);
    next.ship(&whole, 3).unwrap();
    let (mut copy, claim) = (own_copy::OwnCopy::default(), Claim::after(None, &next.lineage));
    let mut fetch = |kind: Kind, ticks: &[u64]| {
        let files = ticks.iter().map(|&tick| whole.file(kind, Tick(tick)).unwrap());
        let received =
            HistoryFiles(files.map(|it| (own_copy::id_of(&it.name).unwrap(), it.bytes.into())).collect());
        let tend = Tend {
            freshness: Default::default(),
            lineage: next.lineage,
            head: next.reached.1,
            received,
            wanted: Vec::new(),
            has_all_openings: true,
            surveys: true,
            places: Default::default(),
        };
        let Unbroken { after, through } = copy.tend(&own, &claim, true, &tend).unwrap().unbroken.unwrap();
        (after.0, through.0)
    };
    assert_eq!(fetch(Kind::Opening, &[300]), (300, 300));
    assert_eq!(fetch(Kind::Segment, &[360]), (300, 360));
    assert_eq!(fetch(Kind::Segment, &[300, 240]), (180, 360));
    assert_eq!(fetch(Kind::Segment, &[180, 120, 60]), (0, 360));
    assert_eq!(fetch(Kind::Segment, &[480]), (420, 480));
    assert_eq!(fetch(Kind::Segment, &[420]), (0, 480));
}

#[test]
fn anothers_outbox_becomes_this_ones_only_whole_and_sound_and_with_the_opening_that_the_log_names() {
    let ((_folder, history), mut live) = (folder_store(), Writer::new(1));
    live.ship(&history, 5).unwrap();
    let link = live.next_generation(&history).reached.1.link;
    let files =
        [Kind::Checkpoint, Kind::Segment, Kind::Opening].map(|it| history.file(it, Tick(300)).unwrap());
    let disks = [(); 2].map(|()| tempfile::tempdir().unwrap());
    Outbox::of(disks[0].path()).fill_on(&Files::real(), &files).unwrap();
    let [giver, taker] = disks.each_ref().map(|it| OutboxExchange::in_folder(it.path()));
    let offer = giver.contents().unwrap();
    for (nth, &file) in offer.files.iter().enumerate() {
        let (bytes, completes) = (giver.read(file).unwrap().bytes, (nth == 2).then_some(Completion { link }));
        assert!(taker.gather(file, &bytes[..bytes.len() / 2], nth == 0, completes).is_err());
        let another = Completion { link: Link::default() };
        assert!(taker.gather(file, &bytes, nth == 0, Some(another)).is_err());
        assert_eq!(taker.contents().unwrap(), Default::default());
        taker.gather(file, &bytes, nth == 0, completes).unwrap();
    }
    assert!(taker.contents().unwrap() == offer && Outbox::of(disks[1].path()).files().unwrap() == files);
}

#[test]
fn a_standbys_outbox_brings_back_nothing_that_has_been_pruned() {
    let ((_folder, history), disk, mut live) = (folder_store(), tempfile::tempdir().unwrap(), Writer::new(1));
    live.ship(&history, 5).unwrap();
    let mut next = live.next_generation(&history);
    let files =
        [Kind::Segment, Kind::Checkpoint, Kind::Opening].map(|it| history.file(it, Tick(300)).unwrap());
    let outbox = Outbox::of(disk.path());
    outbox.fill(&files).unwrap();
    next.ship(&history, 5).unwrap();
    let schedule = quayside_wire::Schedule { tick: Tick(301), starts: Default::default() };
    let pruned = Some(Cut { schedule, assignment: Default::default(), spans: Vec::new() });
    let cut = Opening { tick: Tick(600), pruned, ..Opening::default() };
    history.put(&[StoredFile::opening(&Header::new(&next.lineage, "test"), &cut).0]).unwrap();
    history.delete(files.iter().map(|file| file.name.clone()).collect()).unwrap();

    next.uploader.deliver(&outbox, &history, &next.lineage).unwrap();
    assert_eq!(history.not_yet_stored(&files).unwrap().len(), files.len(), "pruned files are back");
    assert!(outbox.files().unwrap().is_empty());
}

#[test]
fn an_accepted_loss_stays_so_when_an_operator_gives_the_store_to_the_next_generation() {
    let ((folder, history), mut live) = (folder_store(), Writer::new(1));
    live.ship(&history, 5).unwrap();
    fs::remove_file(segment_in(&folder, 120)).unwrap();
    let claim = || history.claim().unwrap().unwrap();
    history.hand_copy_to(&live.lineage, true).unwrap();
    let (accepted, next) = (claim().holes, live.next_generation(&history));
    fs::remove_file(segment_in(&folder, 240)).unwrap();
    history.hand_copy_to(&next.lineage, true).unwrap();
    assert_eq!((claim().holes, 1), (accepted.clone(), accepted.len()));
}

#[test]
fn a_machines_own_copy_tells_of_a_loss_in_any_generation_that_has_had_it() {
    for (was_held, was_accepted) in [(true, false), (true, true), (false, false)] {
        let ((folder, history), mut live) = (folder_store(), Writer::new(1));
        live.ship(&history, 5).unwrap();
        fs::remove_file(segment_in(&folder, 120)).unwrap();
        if was_accepted {
            history.hand_copy_to(&live.lineage, true).unwrap();
        } else if !was_held {
            fs::remove_dir_all(folder.path().join("claims")).unwrap();
        }
        let Writer { mut uploader, lineage, reached: (_, head), .. } =
            live.next_generation(&history).restarted(Sharing::Scattered);
        let (history, claim, has_head) =
            uploader.open_copy(&history, &lineage, head, Default::default()).unwrap();
        let tend = Tend {
            freshness: Default::default(),
            lineage,
            head,
            received: Default::default(),
            wanted: Vec::new(),
            has_all_openings: true,
            surveys: true,
            places: Default::default(),
        };
        let tended =
            crate::archive::own_copy::OwnCopy::default().tend(&history, &claim, has_head, &tend).unwrap();
        assert_eq!(tended.hole.is_some(), was_held && !was_accepted, "{:?}", tended.hole);
        let after = if was_accepted { Tick::OPENING } else { Tick(120) };
        assert_eq!(tended.unbroken, Some(Unbroken { after, through: Tick(300) }));
    }
}
