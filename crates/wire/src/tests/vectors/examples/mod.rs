//! A packet of every kind.

pub mod show;

use quayside_world::{BodyId, Digest, InputNumber, Intent, Stance, Tick};

use crate::{
    Answer, Cell, Close, Down, Finding, FrameReceipt, FrameWriter, GridShape, Held, History, Holdings,
    PartName, Partner, PartnerState, PlayerId, Pong, Purpose, Reason, Receipt, Refusal, Roles, Schedule,
    Seat, SessionId, Stamped, Terms, Tier, Time, Turnaway, TurnedAway, Up, VERSION, VenuePart, VenueRoot,
    View, Watch, Welcome,
};

type Examples = Vec<(&'static str, Vec<u8>)>;

const BODY: BodyId = BodyId(7);
const STUB: crate::Stub = crate::Stub { came: Time(1_800_000_000_000_000), mark: 0x8123_4567_89ab_cdef };
const TICK: Tick = Tick(9000);
const DIGEST: Digest = Digest(0xfedc_ba98_7654_3210);
const NOW: Time = Time(1_800_000_300_000_000);
const TERMS: Terms = Terms {
    version: 3,
    schedule: Schedule { tick: Tick(1), starts: Time(1_800_000_000_000_000) },
    venue: 0xdead_beef,
};

pub fn up() -> Examples {
    let walk = Intent::new(Stance::Walk, 64, 65);
    let inputs = vec![
        Stamped { number: InputNumber(41), tick: TICK, intent: walk },
        Stamped { number: InputNumber(42), tick: TICK + 3, intent: walk.and_jump().and_emote(5) },
    ];
    let one = |name, message: Up| {
        let mut packet = Vec::new();
        message.encode(Seat(0), &mut packet);
        (name, packet)
    };
    let (session, ticket) = (SessionId(0x8123_4567_89ab_cdef), "header.claims.signature");
    let hello = |attempt, purpose| Up::Hello { version: VERSION, attempt, session, purpose, ticket };
    let districts = [(1, 0x0020_0030), (2, 0x0020_0028), (3, 0x0020_0028)].map(|(ago, centre)| {
        let mut held = Held::without_history(TICK - ago);
        held.district = crate::District(centre);
        held
    });
    let watch = Watch {
        attempt: 2,
        budget_kbit: 150,
        wants_crowd: false,
        camera: None,
        receipt: None,
        holdings: None,
    };
    let mut shared = Vec::new();
    Up::Ping { echo: 1 }.encode(Seat(2), &mut shared);
    Up::Leave { body: BODY }.encode(Seat(300), &mut shared);
    vec![
        one("a budget", Up::Watch(watch)),
        one(
            "the whole crowd is wanted, and some has come",
            Up::Watch(Watch {
                wants_crowd: true,
                camera: Some([12_800, 3_000]),
                receipt: Some(Receipt {
                    serial: 300,
                    waited_ms: 12,
                    came_ms: 40_000,
                    bunched_ms: 70,
                    heard: !4,
                }),
                holdings: Some(Holdings::of(
                    TICK,
                    [Held::in_full(TICK - 1), Held::without_history(TICK - 35)].into_iter(),
                )),
                ..watch
            }),
        ),
        one(
            "districts are held",
            Up::Watch(Watch { holdings: Some(Holdings::of(TICK, districts.into_iter())), ..watch }),
        ),
        one("hello, to join", hello(1, Purpose::Join)),
        one("hello, to queue", hello(1, Purpose::Queue)),
        one("hello, to queue with a stub", hello(2, Purpose::QueueAgain(STUB))),
        one("hello, to resume", hello(2, Purpose::Resume { last_input: InputNumber(40) })),
        one("hello, to a partner", hello(2, Purpose::Partner { gate: 17 })),
        one("hello, to promote a partner", hello(3, Purpose::Promote { last_input: InputNumber(40) })),
        one("ping", Up::Ping { echo: u64::MAX - 1 }),
        one("a walk, then a jump with an emote", Up::Inputs { body: BODY, inputs }),
        one("leave", Up::Leave { body: BODY }),
        one("ask for exact state", Up::AskExact { tick: TICK, body: BODY }),
        one("ask for the venue", Up::AskVenue { name: PartName(0x8123_4567_89ab_cdef) }),
        one("hedged", Up::Hedged),
        one("bye", Up::Bye { attempt: 2 }),
        one("stand by", Up::StandBy { ticket: "header.claims.signature" }),
        one(
            "frames have come",
            Up::FramesHeard(FrameReceipt { attempt: 2, newest: 9_000, own: !2, farther: 1 << 31 | 5 }),
        ),
        one("missed", Up::Missed(crate::Missed::of(TICK, 1 << 63 | 6))),
        one("missed long ago", Up::Missed(crate::Missed { newest: TICK, lacks: [6, 0, 1, 1 << 63] })),
        one(
            "roles",
            Up::Roles(Roles { attempt: 2, serial: 3, partner: PartnerState::Ready, ..Roles::default() }),
        ),
        one(
            "roles in a move",
            Up::Roles(Roles { attempt: 3, covers_for: Some(7), has_former: true, ..Roles::default() }),
        ),
        ("two seats in one packet", shared),
    ]
    .into_iter()
    .chain(show::up().map(|(name, message)| one(name, message)))
    .collect()
}

pub fn down() -> Examples {
    let one = |name, message: Down| {
        let mut packet = Vec::new();
        message.encode(Seat(0), &mut packet);
        (name, packet)
    };
    let (player, last_input) = (PlayerId(1 << 60), InputNumber(40));
    let answers = [
        (41, Answer::Accepted(TICK)),
        (42, Answer::Accepted(TICK + 3)),
        (39, Answer::Refused(Refusal::Late)),
        (40, Answer::Accepted(TICK - 1)),
        (u32::MAX, Answer::Refused(Refusal::Early)),
        (43, Answer::Refused(Refusal::Absent)),
        (1, Answer::TooOldToTell),
    ];
    let exact = |finding| Down::Exact { tick: TICK, body: BODY, finding };
    let why = "the ticket has expired";
    vec![
        one(
            "welcome",
            Down::Welcome(Welcome {
                attempt: 1,
                player,
                body: BODY,
                since: Tick(120),
                last_input,
                terms: TERMS,
                cluster: 0x7e57_ed01_2345_6789,
                world: 0x0123_4567_89ab_cdef,
            }),
        ),
        one(
            "turned away",
            Down::TurnedAway(TurnedAway { attempt: 1, reason: Turnaway::Full, retry_ms: 5000 }),
        ),
        one("pong", Down::Pong(Pong { echo: 5, received: NOW, sent: Time(NOW.0 + 40), terms: TERMS })),
        one(
            "answers of every kind",
            Down::Answers(BODY, answers.map(|(n, answer)| (InputNumber(n), answer)).into()),
        ),
        one(
            "queued",
            Down::Queued {
                attempt: 1,
                standing: crate::Standing { place: 120_000, wait_s: 3600, again_ms: 240_000 },
            },
        ),
        one("hedge", Down::Hedge { for_ms: 1500 }),
        one("backlogged", Down::Backlogged { for_ms: 1000 }),
        one("stub", Down::Stub(STUB)),
        one("renew", Down::Renew { attempt: 3 }),
        one("slow down", Down::SlowDown { retry_ms: 100 }),
        (
            "a frame",
            frame(&[
                (7, 12_800, 3000),
                (300, 12_850, 2990),
                (41, 12_760, 3031),
                (39_000, 12_811, 2950),
                (310, 12_700, 3000),
            ]),
        ),
        (
            "a frame far from the origin",
            frame(&[(70_000, 65_540, 131_070), (8, 65_500, 131_100), (614, 65_600, 131_000)]),
        ),
        ("a frame with small bodies", frame_with_sizes()),
        ("a frame with high ids", frame(&[(u32::MAX, 5, 5), (1 << 24, 0, 32_000)])),
        ("a frame with a distant neighbour", frame(&[(7, 5, 5), (9, 4_000_000, 70_000)])),
        one("left", Down::Left { body: BODY }),
        one("exact state", exact(Finding::Found(DIGEST, bytemuck::pod_read_unaligned(&state())))),
        one("absent", exact(Finding::Absent)),
        one("not final yet", exact(Finding::NotFinalYet)),
        one("no longer kept", exact(Finding::NoLongerKept)),
        one("try again", exact(Finding::TryAgain)),
        one(
            "part of a venue",
            Down::VenuePart(VenuePart { name: PartName(0x8123_4567_89ab_cdef), bytes: b"pit" }),
        ),
        one(
            "the root of a venue of two parts",
            Down::VenueRoot(VenueRoot {
                version: 3,
                tag: 1,
                depth: 1,
                bytes: [0x8123_4567_89ab_cdef, 7].map(u64::to_le_bytes).as_flattened(),
            }),
        ),
        one("move", Down::Move { address: "gate-2.example.com:4433" }),
        one(
            "partner",
            Down::Partner(Partner { attempt: 2, serial: 3, gate: 17, address: "gate-18.example.com:4433" }),
        ),
        (
            "the whole crowd",
            vec![141, 0, 0, 19, 0, 2, 44, 1, 250, 0xd0, 0x8c, 1, 0xf9, 9, 0x90, 1, 2, 0, 7, 8, 4, 1, 2, 3],
        ),
        ("frames that are written against those before them", confirmed_frames()),
        one("ready", Down::Ready),
        one("close", Down::Close(Close { attempt: 1, reason: Reason::BadTicket, why })),
        ("a short header, which is for seat 0", vec![224, 8, 7, 0, 0, 0, 2, 133, 2, 129]),
        ("an unknown kind is skipped", vec![200, 0, 0, 2, 0, 1, 2, 135, 0, 0, 4, 0, 7, 0, 0, 0]),
    ]
    .into_iter()
    .chain(show::down().map(|(name, message)| one(name, message)))
    .collect()
}

pub fn malformed() -> Examples {
    vec![
        ("half a header", vec![135, 0, 0]),
        ("longer than its packet", vec![135, 0, 0, 4, 0, 7]),
        ("too short for its kind", vec![135, 0, 0, 2, 0, 7, 0]),
        ("too long for its kind", vec![135, 0, 0, 5, 0, 7, 0, 0, 0, 0]),
        ("part of an input", vec![3, 0, 0, 5, 0, 7, 0, 0, 0, 1]),
        ("an unknown answer", vec![132, 0, 0, 6, 0, 7, 0, 0, 0, 2, 9]),
        ("a short header that is longer than its packet", vec![224, 7, 7, 0, 0, 0, 2, 133]),
        ("an unknown section", vec![134, 0, 0, 3, 0, 1, 6, 0]),
        ("a frame with no attempt", vec![134, 0, 0, 0, 0]),
        ("a list that is longer than its frame", vec![134, 0, 0, 4, 0, 1, 2, 2, 0]),
        ("a scene of others that is to be kept", vec![134, 0, 0, 3, 0, 1, 10, 0]),
        (
            "a fragment that is longer than its message",
            vec![141, 0, 0, 9, 0, 2, 44, 1, 250, 2, 0x11, 2, 0, 7],
        ),
        ("text that is not UTF-8", vec![138, 0, 0, 1, 0, 0xff]),
    ]
}

/// The first body is the player's own. In the final tick the last is not near, and the others stand elsewhere.
fn frame(bodies: &[(u32, u32, u32)]) -> Vec<u8> {
    let view = |(nth, &(id, x, y)): (u8, _)| {
        let (z, pose) = [(11, 0x52), (0, 0), (300, 2), (0, 8)][usize::from(nth % 4)];
        View { body: BodyId(id), x, y, z, facing: 64 + nth, pose }
    };
    let views: Vec<_> = (0..).zip(bodies).map(view).collect();
    let before = |view: &View| View {
        x: view.x + view.body.0 % 5,
        facing: view.facing | 1,
        pose: view.pose & 2,
        ..*view
    };
    let mut earlier: Vec<_> = views[..views.len() - 1].iter().map(before).collect();
    earlier.push(View { body: BodyId(4321), ..views[0] });
    let (mut packet, mut frame) = (Vec::new(), FrameWriter::default());
    frame.scene(TICK + 9, Tier::Own { last_input: InputNumber(42) }, &views);
    frame.scene(TICK, Tier::Final { digest: DIGEST }, &earlier);
    frame.scene(TICK + 8, Tier::Others, &views[1..]);
    frame.scene(TICK + 9, Tier::Farther, &Vec::from_iter(views[1..].iter().map(|view| view.coarse())));
    let cells = [Cell { bodies: 350, east: -3, north: 20 }, Cell::default()];
    frame.grid(GridShape { cell_metres: 8, columns: 25, rows: 20 }, 33, &cells);
    frame.finish(Seat(0), &mut packet);
    packet
}

/// In the last scene all are grown.
fn frame_with_sizes() -> Vec<u8> {
    let view = |nth: u32| View { body: BodyId(40 - nth), x: 900 + 50 * nth, y: 700, ..View::default() };
    let (views, mut sizes) = (Vec::from_iter((0..21).map(view)), [crate::Size::GROWN; 21]);
    sizes[..3].copy_from_slice(&[3, 0, 7].map(crate::Size));
    let (mut packet, mut frame) = (Vec::new(), FrameWriter::default());
    let (own, history) = (Tier::Own { last_input: InputNumber(42) }, &mut History::default());
    frame.scene_within(usize::MAX, (TICK + 9, own), &views, &sizes, history);
    frame.scene_within(usize::MAX, (TICK + 7, Tier::Others), &views[..3], &sizes[..3], history);
    frame.scene_within(usize::MAX, (TICK + 8, Tier::Others), &views[3..5], &sizes[3..5], history);
    frame.finish(Seat(0), &mut packet);
    packet
}

/// Each is written against the one before, of people who walk, turn, jump, come and go.
fn confirmed_frames() -> Vec<u8> {
    let (mut packet, mut frame, history) = (Vec::new(), FrameWriter::default(), &mut History::default());
    let views = |ticks: u32, first: u32, stride: u32| {
        let view = |body: u32| View {
            body: BodyId(body * stride),
            x: 9_000 + 50 * body + ticks * (body % 5),
            y: 700 + 31 * body % 200 - ticks * ticks * (body % 3) / 20,
            z: (40 + body % 2 * ticks) as u16,
            facing: (body * body * (ticks / 12) / 7) as u8,
            pose: (body % 2 * ticks.min(2)) as u8 | u8::from(body == ticks) << 2,
        };
        Vec::from_iter([7].into_iter().chain(first..first + 8).map(view))
    };
    for (ticks, first) in [(0, 10), (6, 11), (12, 11), (18, 17)] {
        let (tick, own) = (TICK + ticks.into(), Tier::Own { last_input: InputNumber(42 + ticks) });
        frame.begin(2, tick, history);
        history.confirm(FrameReceipt { attempt: 2, newest: (tick - 6).0 as u32, own: !0, farther: !0 });
        frame.scene_within(usize::MAX, (tick, own), &views(ticks, first, 1), &[], history);
        let mut corrected = views(ticks.saturating_sub(6), 11, 1);
        corrected[3].x += 5;
        frame.scene_within(usize::MAX, (tick - 6, Tier::Final { digest: DIGEST }), &corrected, &[], history);
        let farther = Vec::from_iter(views(ticks, first, 60).into_iter().map(View::coarse));
        frame.scene_within(usize::MAX, (tick, Tier::Farther), &farther, &[], history);
        frame.finish(Seat(0), &mut packet);
    }
    packet
}

/// Laid out by hand from the table in docs/protocol.md, so that a change to the body cannot pass unnoticed.
fn state() -> Vec<u8> {
    let place = [7, 6_553_900, 1_536_255, 14_000].map(i32::to_le_bytes).concat();
    let velocity_and_squeeze = [100, -2840, 1500, 310].map(i16::to_le_bytes).concat();
    let (intent, last_input, trail, age) = ([64, 66, 65, 1], [42, 0, 0, 0], [1, 2, 3, 4], [0xb0, 0x22]);
    let counters_and_build = [3, 0, 0, 5, 42, 0, 0, 200, 100, 150];
    let in_the_crowd = [0x20, 3, 0, 0xfc, 0x10, 2, 1, 0];
    [
        &place[..],
        &velocity_and_squeeze,
        &intent,
        &last_input,
        &trail,
        &age,
        &counters_and_build,
        &in_the_crowd,
    ]
    .concat()
}
