//! A packet of every kind.

pub mod show;

use quayside_wire::{
    Answer, Cell, Close, Down, Finding, FrameWriter, GridShape, Partner, PartnerState, PlayerId, Pong,
    Purpose, Reason, Record, Refusal, Schedule, Seat, SessionId, Stamped, Terms, Tier, Time, Turnaway,
    TurnedAway, Up, VERSION, VenuePart, View, Welcome, envelopes,
};
use quayside_world::{BodyId, Digest, InputNumber, Intent, Stance, Tick};

type Examples = Vec<(&'static str, Vec<u8>)>;

const BODY: BodyId = BodyId(7);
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
    let mut shared = Vec::new();
    Up::Ping { echo: 1 }.encode(Seat(2), &mut shared);
    Up::Leave { body: BODY }.encode(Seat(300), &mut shared);
    vec![
        one("hello, to join", hello(1, Purpose::Join)),
        one("hello, to resume", hello(2, Purpose::Resume { last_input: InputNumber(40) })),
        one("hello, to a partner", hello(2, Purpose::Partner { gate: 17 })),
        one("ping", Up::Ping { echo: u64::MAX - 1 }),
        one("a walk, then a jump with an emote", Up::Inputs { body: BODY, inputs }),
        one("leave", Up::Leave { body: BODY }),
        one("ask for exact state", Up::AskExact { tick: TICK, body: BODY }),
        one("ask for the venue", Up::AskVenue { offset: 1024 }),
        one("bye", Up::Bye { attempt: 2 }),
        one("stand by", Up::StandBy { ticket: "header.claims.signature" }),
        one("hush", Up::Hush { attempt: 2 }),
        one("partnered", Up::Partnered { serial: 3, state: PartnerState::Ready }),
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
        one("slow down", Down::SlowDown { retry_ms: 100 }),
        ("a frame", frame(9, [12_800, 3000], &[(7, 12_800, 3000), (300, 12_850, 2990)])),
        (
            "a frame across a multiple of 512 m",
            frame(10, [65_540, 131_070], &[(70_000, 65_540, 131_070), (8, 65_500, 131_100)]),
        ),
        ("a frame with high ids", frame(11, [5, 5], &[(u32::MAX, 5, 5), (1 << 24, 0, 32_000)])),
        ("a frame with a distant neighbour", frame(13, [5, 5], &[(7, 5, 5), (9, 4_000_000, 70_000)])),
        one("left", Down::Left { body: BODY }),
        one("exact state", exact(Finding::Found(DIGEST, bytemuck::pod_read_unaligned(&state())))),
        one("absent", exact(Finding::Absent)),
        one("not final yet", exact(Finding::NotFinalYet)),
        one("no longer kept", exact(Finding::NoLongerKept)),
        one("try again", exact(Finding::TryAgain)),
        one(
            "part of a venue",
            Down::VenuePart(VenuePart { tag: 1, total: 1027, offset: 1024, bytes: b"pit" }),
        ),
        one("move", Down::Move { address: "gate-2.example.com:4433" }),
        one(
            "partner",
            Down::Partner(Partner { attempt: 2, serial: 3, gate: 17, address: "gate-18.example.com:4433" }),
        ),
        one("ready", Down::Ready),
        one("close", Down::Close(Close { attempt: 1, reason: Reason::BadTicket, why })),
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
        ("an unknown section", vec![134, 0, 0, 7, 0, 0, 0, 0, 0, 0, 0, 9]),
        ("text that is not UTF-8", vec![138, 0, 0, 1, 0, 0xff]),
    ]
}

fn frame(width: usize, anchor: [u32; 2], bodies: &[(u32, u32, u32)]) -> Vec<u8> {
    let z = if width == Record::WHOLE { 1711 } else { 11 };
    let view = |&(id, x, y)| View { body: BodyId(id), x, y, z, facing: 64, pose: 0x52 };
    let records: Vec<_> = bodies.iter().map(view).map(Record::new).collect();
    let mut packet = Vec::new();
    let mut frame = FrameWriter::new(Seat(0), anchor, &mut packet);
    frame.scene(TICK + 9, Tier::Own { last_input: InputNumber(42) }, width, &records);
    frame.scene(TICK, Tier::Final { digest: DIGEST }, width, &records);
    frame.scene(TICK + 9, Tier::Others, width, &records[1..]);
    let cells = [Cell { bodies: 350, east: -3, north: 20 }, Cell::default()];
    frame.grid(GridShape { cell_metres: 8, columns: 25, rows: 20 }, 33, &cells);
    drop(frame);

    let Ok(Some(Down::Frame(read))) = Down::decode(envelopes(&packet).next().unwrap().unwrap()) else {
        panic!()
    };
    assert!(read.scenes().next().unwrap().views().eq(bodies.iter().map(view)));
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
