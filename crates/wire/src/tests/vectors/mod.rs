//! Holds the codec to docs/protocol-vectors.json, which clients in other languages are checked against.
//! After a change to the protocol, `REWRITE_VECTORS=1 cargo test -p quayside-wire` writes it anew.

mod crowd;
mod examples;

use quayside_world::{Body, Bounds, Footing, Place, Slab, Terrain, Venue};
use serde_json::{Value, json};

use crate::{
    Answer, Down, Finding, FrameReader, Malformed, Section, Size, Terms, Tier, Up, View, describe_venue,
    envelopes, venue_tag,
};

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/protocol-vectors.json");

#[test]
fn the_published_vectors_are_what_the_codec_does() {
    let each = |packets: Vec<(&str, Vec<u8>)>| -> Vec<Value> {
        let vector = |(name, packet): (_, Vec<u8>)| match read(&packet) {
            Ok(messages) => json!({ "name": name, "hex": hex(&packet), "messages": messages }),
            Err(_) => json!({ "name": name, "hex": hex(&packet), "malformed": true }),
        };
        packets.into_iter().map(vector).collect()
    };
    let vectors = json!({
        "version": crate::VERSION,
        "up": each(examples::up()),
        "down": each(examples::down()),
        "malformed": each(examples::malformed()),
        "venue": venue(&plaza_with_a_ramp()),
        "crowd": crowd::vectors(),
        "districts": crowd::district_vectors(),
    });
    for (list, malformed) in [("up", false), ("down", false), ("malformed", true)] {
        assert!(
            vectors[list].as_array().unwrap().iter().all(|it| it.get("malformed").is_some() == malformed)
        );
    }
    if std::env::var_os("REWRITE_VECTORS").is_some() {
        std::fs::write(FILE, serde_json::to_string_pretty(&vectors).unwrap() + "\n").unwrap();
    }
    let published: Value = serde_json::from_str(&std::fs::read_to_string(FILE).unwrap()).unwrap();
    assert!(published == vectors, "the protocol has changed: mend docs/protocol.md, and rewrite the vectors");
}

/// Games that were built for a release speak its protocol, so other bytes need another version.
#[test]
fn the_packets_of_a_released_protocol_never_change() {
    let published: Value = serde_json::from_str(&std::fs::read_to_string(FILE).unwrap()).unwrap();
    let sum = crc32fast::hash(published.to_string().as_bytes());
    let released = [(3, 2104408322), (4, 789879893)];
    for (version, pinned) in released {
        assert!(
            crate::VERSION > version || sum == pinned,
            "protocol {version} is released; raise VERSION ({sum})"
        );
    }
}

#[test]
fn whatever_is_read_is_written_back_to_mean_the_same_and_no_bytes_panic() {
    let mut random = fastrand::Rng::with_seed(1);
    let seeds = [examples::up(), examples::down(), examples::malformed()].concat();
    let mut readable = 0;
    for _ in 0..200_000 {
        let mut packet = seeds[random.usize(..seeds.len())].1.clone();
        for _ in 0..random.u8(..4) {
            let at = random.usize(..packet.len());
            packet[at] = [0, 0xff, 0x80, random.u8(..)][random.usize(..4)];
        }
        let Ok(meaning) = read(&packet) else { continue };
        let mut again = Vec::new();
        for envelope in envelopes(&packet).map(Result::unwrap) {
            match (Up::decode(envelope), Down::decode(envelope)) {
                (Ok(up), _) => up.encode(envelope.seat, &mut again),
                (_, Ok(Some(down))) => down.encode(envelope.seat, &mut again),
                _ => {}
            }
        }
        assert_eq!(read(&again), Ok(meaning));
        readable += 1;
    }
    assert!(readable > 50_000);
}

fn read(packet: &[u8]) -> Result<Vec<Value>, Malformed> {
    let (mut messages, mut frames) = (Vec::new(), FrameReader::default());
    for envelope in envelopes(packet) {
        let envelope = envelope?;
        let message = if envelope.kind < 128 {
            Some(up(Up::decode(envelope)?))
        } else {
            Down::decode(envelope)?.map(|message| down(message, &mut frames))
        };
        messages.extend(message.map(|mut message| {
            message["seat"] = envelope.seat.0.into();
            message
        }));
    }
    Ok(messages)
}

fn up(message: Up) -> Value {
    match message {
        Up::Hello { version, attempt, session, purpose, ticket } => {
            let mut hello = json!({
                "kind": "Hello", "version": version, "attempt": attempt, "session": wide(session.0),
                "purpose": "Join", "ticket": ticket,
            });
            if let crate::Purpose::Resume { last_input } = purpose {
                (hello["purpose"], hello["last_input"]) = (json!("Resume"), json!(last_input));
            } else if let crate::Purpose::Promote { last_input } = purpose {
                (hello["purpose"], hello["last_input"]) = (json!("Promote"), json!(last_input));
            } else if let crate::Purpose::Partner { gate } = purpose {
                (hello["purpose"], hello["gate"]) = (json!("Partner"), json!(gate));
            } else if purpose == crate::Purpose::Queue {
                hello["purpose"] = json!("Queue");
            } else if let crate::Purpose::QueueAgain(stub) = purpose {
                hello["purpose"] = json!("QueueAgain");
                (hello["came"], hello["mark"]) = (wide(stub.came.0), wide(stub.mark));
            }
            hello
        }
        Up::Ping { echo } => json!({ "kind": "Ping", "echo": wide(echo) }),
        Up::Inputs { body, inputs } => {
            let inputs = inputs
                .iter()
                .map(|it| json!({ "number": it.number, "tick": wide(it.tick.0), "intent": it.intent }));
            json!({ "kind": "Inputs", "body": body, "inputs": inputs.collect::<Value>() })
        }
        Up::Cue(it) => examples::show::cue_up(it),
        Up::Who(it) => examples::show::who_up(it),
        Up::Hedged => json!({ "kind": "Hedged" }),
        Up::Leave { body } => json!({ "kind": "Leave", "body": body }),
        Up::AskExact { tick, body } => json!({ "kind": "AskExact", "tick": wide(tick.0), "body": body }),
        Up::AskVenue { name } => json!({ "kind": "AskVenue", "part": wide(name.0) }),
        Up::Bye { attempt } => json!({ "kind": "Bye", "attempt": attempt }),
        Up::StandBy { ticket } => json!({ "kind": "StandBy", "ticket": ticket }),
        Up::Watch(it) => json!({
            "kind": "Watch", "attempt": it.attempt, "budget_kbit": it.budget_kbit, "wants_crowd": it.wants_crowd, "camera": it.camera,
            "receipt": it.receipt.map(|it| json!({ "serial": it.serial, "waited_ms": it.waited_ms, "came_ms": it.came_ms,
                "bunched_ms": it.bunched_ms, "heard": wide(it.heard) })),
            "holdings": it.holdings.map(|it| json!({ "newest": wide(it.newest.0), "ages": it.ages, "young": it.young.to_string(),
                "districts": it.districts.map(|both| both.map(|(district, slices)| [district.0, slices])) })),
        }),
        Up::FramesHeard(it) => {
            json!({ "kind": "FramesHeard", "attempt": it.attempt, "newest": it.newest, "own": it.own, "farther": it.farther })
        }
        Up::Sample(it) => {
            json!({ "kind": "Sample", "body": it.body, "tick": wide(it.tick.0), "hex": hex(it.bytes) })
        }
        Up::Missed(it) => {
            let lacks = match it.lacks {
                [word, 0, 0, 0] => word.to_string(),
                [a, b, c, d] => format!("0x{d:x}{c:016x}{b:016x}{a:016x}"),
            };
            json!({ "kind": "Missed", "newest": wide(it.newest.0), "lacks": lacks })
        }
        Up::Roles(crate::Roles { attempt, covers_for, serial, partner, has_former }) => {
            json!({
                "kind": "Roles", "attempt": attempt, "coversFor": covers_for, "serial": serial,
                "partner": format!("{partner:?}"), "hasFormer": has_former,
            })
        }
    }
}

fn down(message: Down, frames: &mut FrameReader) -> Value {
    match message {
        Down::Welcome(it) => json!({
            "kind": "Welcome", "attempt": it.attempt, "player": wide(it.player.0), "body": it.body,
            "since": wide(it.since.0), "last_input": it.last_input, "terms": terms(it.terms),
            "cluster": wide(it.cluster),
        }),
        Down::TurnedAway(it) => {
            json!({ "kind": "TurnedAway", "attempt": it.attempt, "reason": it.reason, "retry_ms": it.retry_ms })
        }
        Down::Pong(it) => json!({
            "kind": "Pong", "echo": wide(it.echo), "received": wide(it.received.0), "sent": wide(it.sent.0),
            "terms": terms(it.terms),
        }),
        Down::Answers(body, answers) => {
            let answers = answers.into_iter().map(|(number, answer)| match answer {
                Answer::Accepted(tick) => {
                    json!({ "number": number, "answer": "Accepted", "tick": wide(tick.0) })
                }
                Answer::Refused(refusal) => json!({ "number": number, "answer": refusal }),
                Answer::TooOldToTell => json!({ "number": number, "answer": "TooOldToTell" }),
            });
            json!({ "kind": "Answers", "body": body, "answers": answers.collect::<Value>() })
        }
        Down::Backlogged { for_ms } => json!({ "kind": "Backlogged", "for_ms": for_ms }),
        Down::Hedge { for_ms } => json!({ "kind": "Hedge", "for_ms": for_ms }),
        Down::Renew { attempt } => json!({ "kind": "Renew", "attempt": attempt }),
        Down::Stub(it) => json!({ "kind": "Stub", "came": wide(it.came.0), "mark": wide(it.mark) }),
        Down::Queued { attempt, standing: it } => json!({
            "kind": "Queued", "attempt": attempt, "place": it.place, "wait_s": it.wait_s, "again_ms": it.again_ms,
        }),
        Down::SlowDown { retry_ms } => json!({ "kind": "SlowDown", "retry_ms": retry_ms }),
        Down::Frame(frame) => {
            let sections = frames.read(frame).map(|frame| frame.sections().map(section).collect::<Value>());
            json!({ "kind": "Frame", "sections": sections })
        }
        Down::Cue(it) => examples::show::cue_down(it),
        Down::Who(it) => examples::show::who_down(it),
        Down::Crowd(it) => {
            let fragments = it.fragments().map(|it| json!({
                "tick": wide(it.tick.0), "piece": format!("{:?}", it.kind), "offset": it.offset, "is_last": it.is_last, "hex": hex(it.bytes),
            }));
            json!({
                "kind": "Crowd", "attempt": it.attempt, "serial": it.serial, "sent": it.sent.0, "newest": wide(it.newest.0),
                "fragments": fragments.collect::<Value>(),
            })
        }
        Down::Left { body } => json!({ "kind": "Left", "body": body }),
        Down::Exact { tick, body, finding: Finding::Found(digest, found) } => json!({
            "kind": "Exact", "tick": wide(tick.0), "body": body, "finding": "Found", "digest": wide(digest.0),
            "state": state(found), "view": view(View::of(&found)),
        }),
        Down::Exact { tick, body, finding } => {
            json!({ "kind": "Exact", "tick": wide(tick.0), "body": body, "finding": format!("{finding:?}") })
        }
        Down::VenuePart(it) => {
            json!({ "kind": "VenuePart", "part": wide(it.name.0), "hex": hex(it.bytes) })
        }
        Down::VenueRoot(it) => {
            json!({ "kind": "VenueRoot", "version": wide(it.version), "tag": it.tag, "depth": it.depth, "hex": hex(it.bytes) })
        }
        Down::Move { address } => json!({ "kind": "Move", "address": address }),
        Down::Partner(it) => json!({
            "kind": "Partner", "attempt": it.attempt, "serial": it.serial, "gate": it.gate, "address": it.address,
        }),
        Down::Sample(it) => {
            json!({ "kind": "Sample", "body": it.body, "tick": wide(it.tick.0), "hex": hex(it.bytes) })
        }
        Down::Board(it) => {
            json!({ "kind": "Board", "tick": wide(it.tick.0), "module": format!("{:016x}", it.module), "hex": hex(&it.padded()) })
        }
        Down::Ready => json!({ "kind": "Ready" }),
        Down::Close(it) => {
            json!({ "kind": "Close", "attempt": it.attempt, "reason": format!("{:?}", it.reason), "why": it.why })
        }
    }
}

fn section(section: &Section) -> Value {
    match section {
        Section::Scene(scene) => {
            let mut described = match scene.tier {
                Tier::Own { last_input } => json!({ "section": "Own", "last_input": last_input }),
                Tier::Others => json!({ "section": "Others" }),
                Tier::Farther => json!({ "section": "Farther" }),
                Tier::Final { digest } => json!({ "section": "Final", "digest": wide(digest.0) }),
            };
            let views = scene.views().zip(scene.sizes()).map(|(it, size)| sized(view(it), size));
            (described["tick"], described["views"]) = (wide(scene.tick.0), views.collect());
            described
        }
        Section::Grid(grid) => json!({
            "section": "Grid", "cell_metres": grid.shape.cell_metres, "columns": grid.shape.columns,
            "rows": grid.shape.rows, "first": grid.first,
            "cells": grid.cells().map(|it| json!({ "bodies": it.bodies, "east": it.east, "north": it.north })).collect::<Value>(),
        }),
    }
}

fn view(View { body, x, y, z, facing, pose }: View) -> Value {
    json!({ "body": body, "x": x, "y": y, "z": z, "facing": facing, "pose": pose })
}

fn sized(mut view: Value, size: Size) -> Value {
    if size < Size::GROWN {
        view["size"] = size.eighths().into();
    }
    view
}

fn state(body: Body) -> Value {
    json!({
        "id": body.id, "x": body.place().x, "y": body.place().y, "z": body.elevation(), "intent": body.intent(),
        "squeeze": body.squeeze() as u16, "last_input": body.last_input(),
        "build": build(Body::grown(body.id, body.place())),
    })
}

fn build(grown: Body) -> Value {
    json!({ "radius": grown.radius(), "height": grown.height() })
}

fn terms(Terms { version, schedule, venue }: Terms) -> Value {
    json!({ "version": wide(version), "tick": wide(schedule.tick.0), "starts": wide(schedule.starts.0), "venue": venue })
}

fn venue(venue: &Venue) -> Value {
    let rect = |rect: Bounds| json!([rect.min.x, rect.min.y, rect.max.x, rect.max.y]);
    let corners = |corners: &[Place]| corners.iter().map(|it| json!([it.x, it.y])).collect::<Value>();
    let description = describe_venue(venue);
    assert_eq!(crate::read_venue(&description).as_ref(), Ok(venue));
    json!({
        "hex": hex(&description), "tag": venue_tag(&description), "size": [venue.size.x, venue.size.y],
        "blocks": venue.blocks.iter().map(|it| json!({ "rect": rect(it.rect), "height": it.height })).collect::<Value>(),
        "zones": venue.zones.iter().map(|(name, it)| json!({
            "name": name, "rect": rect(it.rect), "admits": it.admits, "calm": it.calm, "outline": corners(&it.outline),
        })).collect::<Value>(),
        "slabs": venue.terrain.slabs().iter().map(|it| json!({
            "footing": format!("{:?}", it.footing).to_lowercase(), "height": it.height, "slope": it.slope,
            "corners": corners(&it.corners),
        })).collect::<Value>(),
    })
}

#[test]
fn undersides_and_heights_follow_the_terrain() {
    let text = "blocks = [{ rect = [1, 1, 9, 9], height = 3, underside = 2 }]\nzones.up = { rect = [1, 1, 9, 9], heights = [3] }";
    let venue = Venue::from_toml("", text).unwrap();
    let description = describe_venue(&venue);
    assert!(description.ends_with(&[0, 0, 2, 0, 0, 0, 3, 0, 255, 255, 255, 127]));
    assert_eq!(crate::read_venue(&description), Ok(venue));
}

fn plaza_with_a_ramp() -> Venue {
    let corners = [(10.0, 80.0), (30.5, 82.25), (12.0, 90.0)].map(|(x, y)| Place::from_metres(x, y)).to_vec();
    let ramp = Slab {
        corners: corners.clone(),
        height: 3 << 16,
        slope: [-4096, 8192],
        footing: Footing::Perch,
        underside: 0,
    };
    let mut venue = Venue::plaza().on(&Terrain::new(&[ramp], 0xc0ff_ee00).unwrap());
    venue.zones.entry("plaza".into()).and_modify(|zone| (zone.calm, zone.outline) = (true, corners));
    venue
}

/// Many JSON readers cannot hold 64 bits in a number.
fn wide(number: u64) -> Value {
    number.to_string().into()
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
