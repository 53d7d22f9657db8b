use std::collections::{BTreeMap, BTreeSet};

use quayside_archive::Replayer;
use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
use quayside_cluster::protocol::history::{HISTORY_CHECKPOINT_EVERY, Head, SEGMENT_TICKS};
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::lineage::ClusterId;
use quayside_cluster::protocol::message::{AskFeed, FeedOutcome};
use quayside_cluster::protocol::tick_events::{Join, TickEvents};
use quayside_log::Residents;
use quayside_log::stored::REGISTER;
use quayside_wire::{Numbering, PlayerId, Schedule, Time};
use quayside_world::{
    BodyId, Bounds, Digest, Input, InputNumber, Intent, Place, RULES_VERSION, Stance, Venue, Zone,
};
use serde_json::Value;
use tempfile::TempDir;

use super::*;
use crate::archive::tests::buckets::Bucket;
use crate::archive::{Entry, Header, Kind, Segment, StoredFile};

const LAST: Tick = Tick(1500);

/// People come, walk about and go. Gives who is west of 10 m at each whole second, which is where the zone is.
fn show(misannounced: Option<Tick>) -> (TempDir, History, BTreeMap<u64, BTreeSet<u32>>) {
    show_through(LAST, misannounced)
}

pub(crate) fn show_through(
    last: Tick,
    misannounced: Option<Tick>,
) -> (TempDir, History, BTreeMap<u64, BTreeSet<u32>>) {
    let folder = tempfile::tempdir().unwrap();
    let history = History::in_folder(folder.path()).unwrap();
    let mut venue = Venue::hall(Place::from_metres(20.0, 20.0), Vec::new());
    venue.zones = [("west".into(), Zone::open(Bounds::from_metres([0.0, 0.0, 10.0, 20.0])))].into();
    let header = Header { rules: RULES_VERSION, generation: 1, ..Header::default() };
    let opening = Checkpoint::opening(venue.clone());
    let mut replayer =
        Replayer::new(&FullCheckpoint { checkpoint: opening.clone().into(), lots: Vec::new() });
    let (mut head, mut residents, mut entries) = (Head::default(), Residents::default(), Vec::new());
    let (mut random, mut digests, mut west) =
        (fastrand::Rng::with_seed(3), vec![Digest::default()], BTreeMap::new());
    let schedule = Schedule { tick: Tick(1), starts: Time(1_000_000) };
    for tick in Tick(1).through(last) {
        let mut events = TickEvents { tick, ..TickEvents::default() };
        if tick == Tick(1) {
            (events.venue, events.schedule) = (Some(venue.clone()), Some(schedule));
            events.numbering = Some(Numbering::new(b"secret", []));
        }
        if tick.0 % 10 == 0 {
            let (body, place) =
                (BodyId(tick.0 as u32 / 10), Place::from_metres(8.0 + 4.0 * random.f64(), 10.0));
            events.joins.push(Join { body, place, elevation: 0, lot: LotId(0), role: Default::default() });
            events.players.push(PlayerId(u64::from(body.0) + 1000));
        } else if tick.0 % 10 == 2 && tick.0 > 410 {
            events.leaves.push((BodyId(tick.0 as u32 / 10 - 40), LotId(0)));
        }
        if tick.0 > 20 {
            let digest =
                if Some(tick - 20) == misannounced { digests[0] } else { digests[tick.0 as usize - 20] };
            events.announced.push((tick - 20, digest));
        }
        let turning = replayer.world().bodies().iter().filter(|it| u64::from(it.id.0) % 45 == tick.0 % 45);
        let inputs = Vec::from_iter(turning.map(|body| Input {
            body: body.id,
            number: InputNumber(tick.0 as u32),
            intent: Intent::new(Stance::Walk, random.u8(..), 200),
        }));
        replayer.step(&events, &inputs).unwrap();
        residents.follow(&events);
        digests.push(replayer.world().digest());
        entries.push(Entry { tick_events: events.into(), inputs });
        let in_the_west =
            replayer.world().bodies().iter().filter(|it| quayside_world::metres(it.place().x) <= 10.0);
        west.extend((tick.0 % 30 == 0).then(|| (tick.0, in_the_west.map(|it| it.id.0).collect())));
        if tick.0 % SEGMENT_TICKS == 0 {
            let file;
            (file, head) =
                StoredFile::segment(&header, head, &Segment { entries: std::mem::take(&mut entries) });
            history.put(&[file]).unwrap();
        }
        if tick.0 % HISTORY_CHECKPOINT_EVERY == 0 {
            let checkpoint = Checkpoint { tick, digest: replayer.world().digest(), ..opening.clone() }.into();
            // As a real one does, it lacks the body that is about to leave.
            let mut register = residents.clone();
            register.players.remove(&BodyId((tick.0 as u32 / 10).saturating_sub(40)));
            let whole = FullCheckpoint { checkpoint, lots: replayer.lots() };
            history
                .put(&[StoredFile::checkpoint(&header, &whole, &REGISTER.write(&(register, schedule)))])
                .unwrap();
        }
    }
    (folder, history, west)
}

/// As far as it can be read, and why no further.
fn read(history: &History, mut after: Option<Cursor>, most: usize) -> (Vec<Value>, Option<FeedError>) {
    let (mut feed, mut events) = (Feed::default(), Vec::new());
    loop {
        match feed.page(history, None, (after, most), Some(Instant::now()).filter(|_| most == 7)) {
            Ok(page) => {
                assert!(page.events.len() <= most);
                events.extend(page.events.iter().map(|it| serde_json::to_value(it).unwrap()));
                after = Some(page.next);
                if !page.more {
                    return (events, None);
                }
            }
            Err(error) => return (events, Some(error)),
        }
    }
}

fn cursor(event: &Value) -> Cursor {
    event["cursor"].as_str().unwrap().parse().unwrap()
}

#[test]
fn the_events_add_up_to_who_is_where() {
    let (_folder, history, west) = show(None);
    let (events, error) = read(&history, None, 1000);
    assert!(error.is_none());
    let (mut events, mut inside, mut counts) = (events.iter().peekable(), BTreeSet::new(), BTreeMap::new());
    for (&tick, truly) in west.range(..LAST.0 - 20) {
        while let Some(event) = events.next_if(|it| it["tick"].as_u64() <= Some(tick)) {
            let (kind, body) = (event["kind"].as_str().unwrap(), event["body"].as_u64().unwrap() as u32);
            assert_eq!(event["player"], (body + 1000).to_string());
            *counts.entry(kind).or_insert(0) += 1;
            match kind {
                "entered_zone" => assert!(inside.insert(body)),
                "left_zone" => assert!(inside.remove(&body)),
                _ => _ = inside.remove(&body),
            }
        }
        assert_eq!(&inside, truly, "tick {tick}");
    }
    // The last 20 ticks have no digest yet.
    assert_eq!((counts["joined"], counts["left"]), (147, 106));
    assert!(counts["left_zone"] > 20);
}

#[test]
fn a_reader_gets_the_same_rest_from_any_cursor_with_any_size_of_page() {
    let (_folder, history, _) = show(None);
    let all = read(&history, None, 1000).0;
    assert_eq!(read(&history, None, 7).0, all);
    let is_near_a_checkpoint = |event: &Value| (cursor(event).tick.0 + 10) % HISTORY_CHECKPOINT_EVERY < 13;
    for (nth, event) in all.iter().enumerate().filter(|(nth, it)| nth % 50 == 0 || is_near_a_checkpoint(it)) {
        assert_eq!(read(&history, Some(cursor(event)), 1 + nth % 9).0, all[nth + 1..], "after {event}");
    }
}

#[test]
fn a_hole_and_a_prune_are_told_and_only_the_reader_passes_them() {
    let (folder, history, _) = show(None);
    let all = read(&history, None, 1000).0;
    let after = |tick| Vec::from_iter(all.iter().filter(|it| cursor(it).tick > tick).cloned());
    std::fs::remove_file(folder.path().join(Kind::Segment.name(Tick(420)))).unwrap();
    let (before, Some(FeedError::Gap { why, next })) = read(&history, None, 1000) else { panic!("no gap") };
    assert!(why.ends_with("the feed lacks ticks 341 to 600"), "{why}");
    assert_eq!([before, after(Tick(340))].concat(), all);
    assert_eq!(read(&history, Some(next), 1000).0, after(Tick(600)));

    let (_folder, history, _) = show(None);
    let cut = crate::generation::prune(&history, Time::NEVER, None).unwrap().begins_after;
    let (none, Some(FeedError::Gap { next, .. })) = read(&history, Some(cursor(&all[5])), 9) else {
        panic!("no gap")
    };
    assert_eq!((none.len(), next.tick), (0, cut));
    let cursors = |events: Vec<Value>| Vec::from_iter(events.iter().map(cursor));
    assert_eq!(cursors(read(&history, Some(next), 9).0), cursors(after(cut)));
}

#[test]
fn nothing_is_given_of_a_tick_that_replays_otherwise_than_it_was_announced() {
    let (_folder, history, _) = show(Some(Tick(500)));
    let (events, error) = read(&history, None, 1000);
    assert_eq!(cursor(events.last().unwrap()).tick, Tick(492));
    assert!(error.unwrap().to_string().contains("tick 500 does not replay"));
}

#[test]
fn a_cursor_that_is_cut_short_or_of_another_world_is_refused() {
    let (_folder, history, _) = show(None);
    let text = cursor(&read(&history, None, 1000).0[40]).to_string();
    // Without all of its last field it is a cursor of an earlier release, for the same place.
    let (whole, earlier_form) = (text.parse::<Cursor>().ok(), text.rfind('-').unwrap());
    assert!(
        (0..text.len()).all(|length| text[..length].parse().ok() == whole.filter(|_| length == earlier_form))
    );
    let foreign = text.replacen('0', "1", 1).parse().ok();
    assert!(matches!(read(&history, foreign, 1).1, Some(FeedError::Foreign)));
}

#[test]
fn a_store_that_is_a_generation_behind_its_cluster_is_looked_at_again() {
    let (folder, history, _) = show(None);
    let all = read(&history, None, 1000).0;
    let (file, aside) = (folder.path().join(Kind::Segment.name(LAST)), folder.path().join("aside"));
    std::fs::rename(&file, &aside).unwrap();
    let stored =
        Some(Stored { world: cursor(&all[0]).world, generation: 2, through: LAST, ..Stored::default() });
    let mut feed = Feed::default();
    let next = feed.page(&history, stored, (None, 1000), None).unwrap().next;
    std::fs::rename(&aside, &file).unwrap();
    let page = feed.page(&history, stored, (Some(next), 1000), None).unwrap();
    assert_eq!(page.events.last().map(|it| it.cursor), all.last().map(cursor));
}

#[test]
fn more_readers_than_followers_all_get_on_though_each_request_has_time_for_one_tick() {
    let (_folder, history, _) = show_through(Tick(3000), None);
    let all = read(&history, None, 1000).0;
    // Each is too far from the others to share a follower.
    let starts = (0..7).map(|nth| all.iter().position(|it| cursor(it).tick.0 > 20 + 410 * nth).unwrap());
    let (mut readers, mut feed) =
        (Vec::from_iter(starts.map(|at| (at, cursor(&all[at]), Vec::new()))), Feed::default());
    // This one never comes back.
    feed.page(&history, None, (all.last().map(cursor), 9), Some(Instant::now())).unwrap();
    for round in 0..5000 {
        for (_, after, events) in readers.iter_mut().filter(|it| it.2.len() < 5) {
            let most = 1 + round % 3;
            let page = feed.page(&history, None, (Some(*after), most), Some(Instant::now())).unwrap();
            assert!(page.events.len() <= most);
            events.extend(page.events.iter().map(|it| serde_json::to_value(it).unwrap()));
            *after = page.next;
        }
    }
    for (at, _, events) in readers {
        assert!(events.len() >= 5 && all[at + 1..].starts_with(&events), "after event {at}: {events:?}");
    }
}

#[test]
fn a_cursor_of_any_generation_that_a_restore_has_lost_is_sent_back_to_where_history_forked() {
    let at = |generation, tick| Cursor::new(Default::default(), generation, Tick(tick));
    let spans = [[at(1, 0), at(1, 300)], [at(2, 7000), at(2, 7600)], [at(3, 7600), at(3, 7900)]];
    for known in [&spans[..2], &spans] {
        for lost in [at(1, 400), at(2, 500), at(3, 750), at(9, 6999)] {
            let told = follower::span_of(known, lost);
            assert!(
                matches!(told, Err(FeedError::Gap { next, .. }) if next == at(1, 300)),
                "{lost}: {told:?}"
            );
        }
    }
    let kept = [at(1, 300), at(2, 7000), at(2, 7600), at(3, 7600), at(3, 9000)];
    assert_eq!(kept.map(|it| follower::span_of(&spans, it).unwrap()), [0, 1, 1, 2, 2]);
    assert!(matches!(follower::span_of(&spans, at(4, 8000)), Err(FeedError::Ahead)));
}

#[test]
fn a_pruned_copy_gives_a_new_reader_no_page_but_says_where_it_begins() {
    let (_folder, history, _) = show(None);
    let stored = Stored { world: Default::default(), generation: 1, through: LAST, ..Stored::default() };
    let ask = AskFeed { id: 1, after: None, most: 1, stored };
    let outcome = |is_a_copy| desk::answer(&mut Feed::default(), &history, is_a_copy, &ask);
    assert!(matches!(outcome(true), FeedOutcome::Page(_)));
    crate::generation::prune(&history, Time::NEVER, None).unwrap();
    assert!(matches!([outcome(true), outcome(false)], [FeedOutcome::Begins(_), FeedOutcome::Page(_)]));
}

/// Any listing of this history's segments fails, and so shows. Gives the way to undo that.
fn forbid_listing(folder: &TempDir) -> impl FnOnce() + use<> {
    let (segments, aside) = (folder.path().join("segments"), folder.path().join("aside"));
    std::fs::rename(&segments, &aside).unwrap();
    std::os::unix::fs::symlink(&segments, &segments).unwrap();
    move || std::fs::remove_file(&segments).and_then(|()| std::fs::rename(aside, segments)).unwrap()
}

#[test]
fn a_new_reader_and_one_who_is_due_a_gap_are_placed_without_another_listing() {
    let (folder, history, _) = show(None);
    let stored = Stored { world: Default::default(), generation: 1, through: LAST, ..Stored::default() };
    let (mut feed, early) = (Feed::default(), Cursor::new(stored.world, 1, Tick(30)));
    feed.page(&history, Some(stored), (Some(early), 1), None).unwrap();
    let first = feed.page(&history, Some(stored), (None, 1), None).unwrap().next;
    let allow = forbid_listing(&folder);
    assert_eq!(feed.page(&history, Some(stored), (None, 1), None).unwrap().next, first);
    allow();

    let cut = crate::generation::prune(&history, Time::NEVER, None).unwrap().begins_after;
    let outcomes = |feed: &mut Feed| {
        feed.followers.clear();
        let ask = |after| AskFeed { id: 1, after, most: 1, stored };
        let start = Cursor::new(stored.world, 1, cut).to_string();
        match [None, Some(early.to_string())].map(|after| desk::answer(feed, &history, true, &ask(after))) {
            [FeedOutcome::Begins(begins), FeedOutcome::Gap { next, .. }] => {
                assert!(begins == start && next == start)
            }
            other => panic!("{other:?}"),
        }
    };
    outcomes(&mut feed);
    feed.lister.known.as_mut().unwrap().1.recent_until += Duration::from_secs(3600);
    let _ = forbid_listing(&folder);
    outcomes(&mut feed);
}

#[test]
fn a_hole_that_takes_many_requests_to_reach_is_told_and_is_then_at_hand_for_a_while() {
    let (folder, history, _) = show(None);
    let (file, aside) = (folder.path().join(Kind::Segment.name(Tick(420))), folder.path().join("lost"));
    std::fs::rename(&file, &aside).unwrap();
    let (mut feed, after) = (Feed::default(), Cursor::new(Default::default(), 1, Tick(340)));
    let ask = |feed: &mut Feed| feed.page(&history, None, (Some(after), 9), Some(Instant::now()));
    let told = (0..1000).find_map(|_| ask(&mut feed).err());
    assert!(matches!(told, Some(FeedError::Gap { next, .. }) if next.tick == Tick(600)), "{told:?}");
    feed.flaws[0].until += Duration::from_secs(3600);
    assert!(matches!(ask(&mut feed), Err(FeedError::Gap { next, .. }) if next.tick == Tick(600)));

    std::fs::rename(&aside, &file).unwrap();
    feed.flaws[0].until = Instant::now();
    assert!((0..1000).any(|_| !ask(&mut feed).unwrap().events.is_empty()));
}

/// A director tells of a gap only if several archives have it at hand at once.
#[test]
fn a_hole_that_is_quick_to_reach_in_a_store_that_is_slow_to_list_is_told_and_is_then_at_hand() {
    let (folder, history, _) = show(None);
    std::fs::remove_file(folder.path().join(Kind::Segment.name(Tick(420)))).unwrap();
    let (store, turn) = (folder.path().to_owned(), Duration::from_millis(200));
    let lister = Lister::apart(Arc::new(move || {
        std::thread::sleep(turn * 11 / 10);
        History::in_folder(&store)
    }));
    let (mut feed, after) =
        (Feed { lister, ..Feed::default() }, Cursor::new(Default::default(), 1, Tick(340)));
    let ask = |feed: &mut Feed| feed.page(&history, None, (Some(after), 9), Some(Instant::now() + turn));
    let is_told =
        |feed: &mut Feed| matches!(ask(feed), Err(FeedError::Gap { next, .. }) if next.tick == Tick(600));
    assert!((0..1000).any(|_| is_told(&mut feed)));
    feed.flaws.iter_mut().for_each(|flaw| flaw.until += Duration::from_secs(3600));
    assert!(is_told(&mut feed), "the gap has been forgotten");
}

#[test]
fn a_reader_is_told_what_a_restore_has_undone_though_that_has_been_pruned_since() {
    let (folder, history, _) = show(None);
    // The ticks after 900 become a second generation, which was restored from tick 300.
    let earlier = history.last_stretch().unwrap().header;
    let after = (Tick(300), history.read(Kind::Segment, Tick(300), |file| Ok(file.link())).unwrap());
    let header = Header { generation: 2, ..earlier.clone() };
    let opening = crate::archive::Opening { tick: Tick(900), after, earlier, ..Default::default() };
    let (file, link) = StoredFile::opening(&header, &opening);
    let (mut files, mut head) = (vec![file], Head::at(Tick(900), link));
    for last in Tick(360).through(LAST).step_by(SEGMENT_TICKS as usize) {
        let mut segment = history.segment(last).unwrap();
        std::fs::remove_file(folder.path().join(Kind::Segment.name(last))).unwrap();
        if last > opening.tick {
            let first = Arc::make_mut(&mut segment.entries[0].tick_events);
            first.schedule = Some(Schedule { tick: first.tick, starts: Time(last.0 * 1_000_000) });
            let (file, next) = StoredFile::segment(&header, head, &segment);
            files.push(file);
            head = next;
        }
    }
    history.put(&files).unwrap();
    let at = |generation, tick| Cursor::new(header.world, generation, Tick(tick));
    assert_eq!(crate::generation::prune(&history, Time::NEVER, None).unwrap().begins_after, Tick(1200));
    for (cursor, told, words) in [
        (at(1, 400), at(1, 300), "undone"),
        (at(1, 300), at(2, 1200), "no longer kept"),
        (at(2, 1000), at(2, 1200), "no longer kept"),
    ] {
        let Some(FeedError::Gap { why, next }) = read(&history, Some(cursor), 9).1 else { panic!("no gap") };
        assert!(next == told && why.contains(words), "{cursor}: {why}");
    }
    assert!(read(&history, Some(at(2, 1300)), 1000).1.is_none());
}

/// A link that is moved from one file system to another stands for the mount.
#[test]
fn the_feed_goes_on_once_a_share_that_was_late_is_mounted() {
    let ((share, ..), bare) = (show(None), tempfile::tempdir_in("/dev/shm").unwrap());
    let link = bare.path().join("link");
    std::os::unix::fs::symlink(bare.path(), &link).unwrap();
    let stored = Stored { world: Default::default(), generation: 1, through: LAST, ..Stored::default() };
    let ask = AskFeed { id: 1, after: None, most: 1, stored };
    let mut clerk = desk::Clerk::new(false, quayside_host::config::StorePlace::Folder(link.clone()));
    assert!(matches!(until_told(|| clerk.serve(&ask)), FeedOutcome::Failed(_)));
    std::fs::remove_file(&link).unwrap();
    std::os::unix::fs::symlink(share.path(), &link).unwrap();
    assert!(matches!(until_told(|| clerk.serve(&ask)), FeedOutcome::Page(_)));
}

fn page_of(outcome: &FeedOutcome) -> Option<Value> {
    let FeedOutcome::Page(page) = outcome else { return None };
    serde_json::from_slice(page).ok()
}

/// Asks again for as long as the answer is an empty page with more to come.
fn until_told(ask: impl FnMut() -> FeedOutcome) -> FeedOutcome {
    let is_told = |page: Value| page["events"].get(0).is_some() || page["more"] == false;
    std::iter::repeat_with(ask).take(400).find(|it| page_of(it).is_none_or(is_told)).unwrap()
}

#[test]
fn every_reader_is_answered_while_the_store_is_being_listed() {
    let (folder, history, _) = show(None);
    std::fs::remove_file(folder.path().join(Kind::Segment.name(Tick(420)))).unwrap();
    // Each listing lasts until it is allowed to end.
    let ((allow, allowed), store) = (std::sync::mpsc::channel(), folder.path().to_owned());
    let allowed = std::sync::Mutex::new(allowed);
    let lister = Lister::apart(Arc::new(move || {
        allowed.lock().unwrap().recv().unwrap_or(());
        History::open(&quayside_host::config::StorePlace::Folder(store.clone()))
    }));
    let mut feed = Feed { lister, ..Feed::default() };
    let stored = Stored { world: Default::default(), generation: 1, through: LAST, ..Stored::default() };
    let at = |tick| Cursor::new(stored.world, 1, Tick(tick)).to_string();
    let mut ask = |after: Option<u64>| {
        desk::answer(&mut feed, &history, false, &AskFeed { id: 1, after: after.map(at), most: 1, stored })
    };
    let nothing_yet = |next: &str| Some(serde_json::json!({ "events": [], "next": next, "more": true }));
    let has_events = |outcome| page_of(&outcome).is_some_and(|page| page["events"].get(0).is_some());

    assert_eq!(page_of(&ask(None)), nothing_yet(""));
    assert_eq!(page_of(&ask(Some(600))), nothing_yet(&at(600)));
    allow.send(()).unwrap();
    assert!(has_events(until_told(|| ask(Some(600)))));

    // The hole is believed only after another listing, which holds up no other reader.
    for _ in 0..3 {
        assert!(page_of(&ask(Some(390))).is_some_and(|page| page["more"] == true));
        assert!(has_events(until_told(|| ask(Some(600)))));
    }
    drop(allow);
    let told = until_told(|| ask(Some(390)));
    assert!(matches!(&told, FeedOutcome::Gap { next, .. } if *next == at(600)), "{told:?}");
    assert!(has_events(until_told(|| ask(None))));
}

/// With all of its events.
fn show_in_a_bucket() -> (Bucket, History, Vec<Value>) {
    let ((_folder, original, _), bucket) = (show(None), Bucket::default());
    let history = bucket.open("show");
    for kind in [Kind::Segment, Kind::Checkpoint] {
        for (tick, _) in original.ticks(kind).unwrap() {
            history.put(&[original.file(kind, tick).unwrap()]).unwrap();
        }
    }
    (bucket, history, read(&original, None, 1000).0)
}

#[test]
fn reads_that_come_back_damaged_change_no_event() {
    assert_damaged_reads_change_nothing(show_in_a_bucket());
}

#[test]
fn reads_that_come_back_damaged_change_no_event_in_a_history_without_registers() {
    let (bucket, history, all) = show_in_a_bucket();
    let old = bucket.open("old");
    for (tick, _) in history.segments().unwrap() {
        old.put(&[history.file(Kind::Segment, tick).unwrap()]).unwrap();
    }
    let header = history.last_stretch().unwrap().header;
    for (tick, _) in history.checkpoints().unwrap() {
        let bare = StoredFile::checkpoint(&header, &history.checkpoint(tick).unwrap(), &[]);
        old.put(&[bare]).unwrap();
    }
    assert_damaged_reads_change_nothing((bucket, old, all));
}

fn assert_damaged_reads_change_nothing((bucket, history, all): (Bucket, History, Vec<Value>)) {
    *bucket.cuts_short.lock().unwrap() = Some(fastrand::Rng::with_seed(1));
    let mut served = 0;
    for tick in [300, 600].repeat(150) {
        let after = Cursor::new(Default::default(), 1, Tick(tick));
        let Ok(page) = Feed::default().page(&history, None, (Some(after), 5), None) else { continue };
        for (event, truly) in page.events.iter().zip(all.iter().filter(|it| cursor(it) > after)) {
            assert_eq!(serde_json::to_value(event).unwrap(), *truly);
            served += 1;
        }
    }
    assert!(served > 300, "{served}");
}

/// Only these two files name the body that leaves in tick 602.
#[test]
fn a_gap_ends_where_no_damaged_file_is_needed_to_name_a_player() {
    let (folder, history, _) = show(None);
    let all = read(&history, None, 1000).0;
    for name in [Kind::Segment.name(Tick(240)), Kind::Checkpoint.name(Tick(300))] {
        std::fs::write(folder.path().join(name), "rot").unwrap();
    }
    let Some(FeedError::Gap { next, .. }) = read(&history, None, 1000).1 else { panic!("no gap") };
    assert_eq!(next.tick, Tick(900));
    assert_eq!(read(&history, Some(next), 1000).0, all[all.partition_point(|it| cursor(it) <= next)..]);
}

fn told_by_a_bucket_that_answers(to: &'static str, status: u16, after: Tick) -> FeedOutcome {
    let (bucket, ..) = show_in_a_bucket();
    bucket.answers(to, status);
    let stored = Stored { world: Default::default(), generation: 1, through: LAST, ..Stored::default() };
    let ask =
        AskFeed { id: 1, after: Some(Cursor::new(stored.world, 1, after).to_string()), most: 1, stored };
    let mut clerk = desk::Clerk::reaching(false, move || Ok(bucket.open("show")));
    until_told(|| clerk.serve(&ask))
}

#[test]
fn a_segment_that_a_bucket_withholds_is_a_gap() {
    let told = told_by_a_bucket_that_answers("segments/000000000420", 500, Tick(340));
    let after_it = Cursor::new(Default::default(), 1, Tick(600)).to_string();
    assert!(matches!(&told, FeedOutcome::Gap { next, .. } if *next == after_it), "{told:?}");
}

#[test]
fn a_checkpoint_that_a_bucket_withholds_is_passed_over() {
    let told = told_by_a_bucket_that_answers("checkpoints/000000000300", 500, Tick(340));
    assert!(page_of(&told).is_some_and(|page| page["events"][0]["tick"] == 350), "{told:?}");
}

/// The reader would be given an empty page, and be told to ask again at once.
#[test]
fn a_failure_to_reach_the_store_is_told_without_waiting_for_another_listing() {
    let (bucket, history, _) = show_in_a_bucket();
    let (_never, ended) = std::sync::mpsc::channel::<()>();
    let ended = std::sync::Mutex::new(ended);
    let lister = Lister::apart(Arc::new(move || {
        _ = ended.lock().unwrap().recv();
        Err(HistoryError::Unnamed)
    }));
    let (mut feed, after) =
        (Feed { lister, ..Feed::default() }, Cursor::new(Default::default(), 1, Tick(340)));
    feed.page(&history, None, (None, 1), None).unwrap();
    bucket.answers("segments/000000000420", 403);
    let ask = |_| feed.page(&history, None, (Some(after), 9), Some(Instant::now())).err();
    let told = (0..1000).find_map(ask);
    assert!(matches!(told, Some(FeedError::History(HistoryError::Store(_)))), "{told:?}");
}

fn open_generation(history: &History, tick: Tick, account: &str) {
    let before = history.last_stretch().unwrap();
    let link = history.read(Kind::Segment, before.last, |file| Ok(file.link())).unwrap_or(before.start.1);
    let ended = history.replay_to(&before, before.last).unwrap();
    let state = crate::generation::first_state(&ended, tick, [RULES_VERSION; 2], |_| true);
    let header = Header { generation: before.header.generation + 1, ..before.header.clone() };
    let (after, earlier) = ((before.last, link), before.header);
    // An empty account stands for an opening of an earlier release, which has no name.
    let name = ClusterId(quayside_world::fnv1a(account.as_bytes()).into());
    let names = BTreeMap::from_iter((!account.is_empty()).then_some((header.generation, name)));
    let opening = crate::archive::Opening {
        tick,
        after,
        earlier,
        account: account.into(),
        names,
        ..Default::default()
    };
    let files = [StoredFile::checkpoint(&header, &state, &[]), StoredFile::opening(&header, &opening).0];
    history.put(&files).unwrap();
}

/// The show's world as it is restored from a backup that ends at `last`, and then upgraded. Gives its events too.
fn restored(last: u64, opens: u64) -> (TempDir, History, Vec<Value>) {
    let (folder, history, _) = show_through(Tick(last), None);
    for tick in [opens, opens + HISTORY_CHECKPOINT_EVERY].map(Tick) {
        open_generation(&history, tick, "");
    }
    let (events, error) = read(&history, None, 1000);
    assert!(error.is_none(), "{error:?}");
    (folder, history, events)
}

#[test]
fn a_reader_of_one_restore_who_does_as_told_by_another_ends_with_that_ones_events() {
    let (early, late) = (150_000_000, 180_000_000);
    let worlds = [(300, early), (300, late), (600, early), (600, late)].map(|it| restored(it.0, it.1));
    for (from, (.., known)) in worlds.iter().enumerate() {
        for (to, (_, history, all)) in worlds.iter().enumerate() {
            for mut events in [&known[..known.len() - 1], known].map(<[Value]>::to_vec) {
                let (mut rest, told) = read(history, events.last().map(cursor), 1000);
                assert_eq!(told.is_some(), from != to, "from world {from} to {to}: {told:?}");
                if let Some(FeedError::Gap { next, .. }) = told {
                    events.retain(|it| it["cursor"].as_str() <= Some(&next.to_string()));
                    rest = read(history, Some(next), 1000).0;
                }
                assert!([events, rest].concat() == *all, "from world {from} to {to}");
            }
        }
    }
}

/// Whether one who has read all of `first`, and does as `second` tells them, ends with the events of `second`.
fn is_put_right(first: &History, second: &History) -> bool {
    let (mut events, error) = read(first, None, 1000);
    assert!(error.is_none(), "{error:?}");
    let rest = match read(second, events.last().map(cursor), 1000) {
        (rest, None) => rest,
        (_, Some(FeedError::Gap { next, .. })) => {
            events.retain(|it| it["cursor"].as_str() <= Some(&next.to_string()));
            read(second, Some(next), 1000).0
        }
        (_, Some(error)) => panic!("{error}"),
    };
    [events, rest].concat() == read(second, None, 1000).0
}

#[test]
fn a_reader_of_two_restores_in_a_row_who_does_as_told_by_another_ends_with_that_ones_events() {
    let [(_one, first, _), (_other, second, _)] = [restored(300, 150_000_000), restored(600, 400_000_000)];
    assert!(is_put_right(&first, &second));
    open_generation(&first, Tick(300_000_000), "again");
    assert!(is_put_right(&first, &second), "the events between the backups' ends are missing");
}

#[test]
fn a_reader_of_a_restore_is_put_right_by_another_that_opened_at_the_same_tick() {
    let [(_one, first), (_other, second)] = ["one restore", "another"].map(|account| {
        let (folder, history, _) = show_through(Tick(300), None);
        open_generation(&history, Tick(150_000_000), account);
        (folder, history)
    });
    assert!(is_put_right(&first, &first));
    assert!(is_put_right(&first, &second), "the other restore's events are kept");
}

#[test]
fn a_reader_goes_back_only_to_the_last_restore_if_both_histories_have_had_the_one_before() {
    let [(_one, first), (_other, second)] = ["one restore", "another"].map(|account| {
        let (folder, history, _) = show_through(Tick(300), None);
        open_generation(&history, Tick(150_000_000), "the first");
        open_generation(&history, Tick(300_000_000), account);
        (folder, history)
    });
    let last = read(&first, None, 1000).0.pop().unwrap();
    assert!(last["cursor"].as_str().unwrap().len() <= 73 && is_put_right(&first, &second));
    let told = read(&second, Some(cursor(&last)), 1000).1;
    assert!(matches!(told, Some(FeedError::Gap { next, .. }) if next.tick == Tick(150_000_000)), "{told:?}");
}

/// Another course, in which a tick's digest is logged once more. Its files are in a branch of `history`, or in a store of its own.
fn trial_after(fork: Tick, history: &History, is_a_branch: bool) -> (TempDir, History) {
    let (folder, own, _) = show_through(fork, None);
    let (header, mut head) =
        (history.last_stretch().unwrap().header, Head::at(fork, own.link_through(fork).unwrap().unwrap()));
    let line = quayside_history::Line::default().forking(fork, "00000000000000aa".parse().unwrap());
    let trial = if is_a_branch { history.along(&line) } else { own };
    for last in (fork + SEGMENT_TICKS).through(Tick(900)).step_by(SEGMENT_TICKS as usize) {
        let mut segment = history.segment(last).unwrap();
        let first = Arc::make_mut(&mut segment.entries[0].tick_events);
        first.announced.extend(first.announced.clone());
        let file;
        (file, head) = StoredFile::segment(&header, head, &segment);
        trial.put(&[file]).unwrap();
    }
    let branch = quayside_history::Branch {
        line: line.clone(),
        after: fork,
        ..quayside_history::Branch::unreadable(line.tip())
    };
    let record = crate::archive::branches::file_of(&branch);
    history.put(is_a_branch.then_some(record).as_slice()).unwrap();
    (folder, trial)
}

#[test]
fn a_reader_who_has_followed_a_trial_is_sent_back_to_the_fork_or_to_the_start_if_the_store_lacks_that() {
    for (is_a_branch, sent_back_to) in [(true, Tick(360)), (false, Tick::OPENING)] {
        let (_folder, history, _) = show(None);
        let (_other, trial) = trial_after(Tick(360), &history, is_a_branch);
        let events = read(&trial, None, 1000).0;
        for event in events.iter().step_by(7) {
            let told = read(&history, Some(cursor(event)), 1000).1.map(|told| match told {
                FeedError::Gap { next, .. } => next.tick,
                other => panic!("{other}"),
            });
            assert_eq!(told, (cursor(event).tick > Tick(360)).then_some(sent_back_to), "{event}");
        }
        assert!(is_put_right(&trial, &history));
    }
}

#[test]
fn a_reader_of_a_trial_is_sent_back_to_the_fork_though_the_real_generation_has_ended_before_their_cursor() {
    let (folder, history, _) = show_through(Tick(900), None);
    let (_other, trial) = trial_after(Tick(360), &history, true);
    for last in (660..=900).step_by(SEGMENT_TICKS as usize) {
        std::fs::remove_file(folder.path().join(Kind::Segment.name(Tick(last)))).unwrap();
    }
    std::fs::remove_file(folder.path().join(Kind::Checkpoint.name(Tick(900)))).unwrap();
    open_generation(&history, Tick(900), "an upgrade");
    assert!(is_put_right(&trial, &history));
}

#[test]
fn a_reader_of_an_abandoned_restore_or_upgrade_is_put_right_by_the_original_that_still_runs() {
    let (_folder, original, _) = show(None);
    let all = read(&original, None, 1000).0;
    let stored = |generation, through| Stored {
        world: cursor(&all[0]).world,
        generation,
        through,
        ..Stored::default()
    };
    for (opens, sent_back_to) in [(Tick(150_000_000), Tick(300)), (Tick(600), Tick::OPENING)] {
        let (_other, abandoned, _) = show_through(Tick(300), None);
        open_generation(&abandoned, opens, "abandoned");
        let after = read(&abandoned, None, 1000).0.last().map(cursor);
        let ask = |stored| Feed::default().page(&original, Some(stored), (after, 1000), None).err();
        let told = ask(stored(1, LAST));
        assert!(matches!(told, Some(FeedError::Gap { next, .. }) if next.tick == sent_back_to), "{told:?}");
        let told = ask(stored(2, LAST));
        assert!(matches!(told, Some(FeedError::Ahead)), "its opening may be on its way: {told:?}");
    }
}

#[test]
fn a_copy_that_lacks_any_of_its_openings_tells_no_reader_to_undo_events_or_to_go_where_history_never_was() {
    let (_folder, whole, _) = show_through(Tick(300), None);
    let openings = [600, 78_000_000, 78_000_300, 156_000_000, 156_000_300].map(Tick);
    openings.iter().for_each(|&tick| open_generation(&whole, tick, &tick.to_string()));
    let cursors = Vec::from_iter(read(&whole, None, 1000).0.iter().map(cursor));
    for has in 0..1 << openings.len() {
        let copy = History::over(Arc::new(object_store::memory::InMemory::new())).unwrap();
        let is_there =
            |tick| openings.iter().position(|&it| it == tick).is_some_and(|nth| has >> nth & 1 == 1);
        whole.copy_to(&copy, |kind, tick| kind != Kind::Opening || is_there(tick)).unwrap();
        for &after in cursors.iter().take(1).chain(cursors.iter().filter(|it| it.generation > 1)) {
            if let Err(FeedError::Gap { why, next }) =
                Feed::default().page(&copy, None, (Some(after), 9), None)
            {
                assert!(next > after && !why.contains("undone"), "with {has:05b}, {after} is told: {why}");
                assert!(read(&whole, Some(next), 9).1.is_none(), "with {has:05b}, {after} is sent to {next}");
            }
        }
    }
}
