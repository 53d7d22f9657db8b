use serde_json::json;

use super::*;

const NOW: Time = Time(1_800_000_000_000_000);

fn ticket(area: Area) -> Ticket {
    Ticket::new(PlayerId(u64::MAX), area, NOW + Duration::from_secs(60))
}

#[test]
fn a_ticket_says_what_was_issued_until_it_expires() {
    let issuer = TicketIssuer::from_pem(&TicketIssuer::from_secret([1; 32]).to_pem()).unwrap();
    let checker = TicketChecker::from_pem(&issuer.checker().to_pem()).unwrap();
    let rect = Area::Rect(Bounds::from_metres([0.1, 2.0, 3000.7, 4.0]));
    for ticket in [Area::Anywhere, Area::Zone("pit".into()), rect].map(ticket) {
        let token = issuer.issue(&ticket);
        assert_eq!(checker.check(&token, ticket.expires), Err(BadTicket::Expired));
        assert_eq!(checker.check(&token, NOW), Ok(ticket));
    }
    let for_ever = Ticket { expires: Time::NEVER, ..ticket(Area::Anywhere) };
    assert!(checker.check(&issuer.issue(&for_ever), NOW).is_ok());
}

#[test]
fn a_ticket_says_who_its_holder_is_unless_that_is_too_long_or_unprintable() {
    let issuer = TicketIssuer::from_secret([1; 32]);
    let check = |name: &str, look: &str| {
        let profile = Profile { role: PlayerRole::Performer, name: name.into(), look: look.into() };
        let ticket = Ticket { profile, beside: Some(PlayerId(u64::MAX)), ..ticket(Area::Anywhere) };
        issuer.checker().check(&issuer.issue(&ticket), NOW).map(|read| read == ticket)
    };
    assert_eq!(check(&"é".repeat(24), &"\"".repeat(64)), Ok(true));
    assert_eq!(check(&"é".repeat(25), ""), Err(BadProfile::LongName.into()));
    assert_eq!(check("", &"x".repeat(65)), Err(BadProfile::LongLook.into()));
    assert_eq!(check("\x1b[2J", ""), Err(BadProfile::ControlCharacter.into()));
    assert_eq!(check(&"x".repeat(900), ""), Err(BadTicket::TooLong));
}

#[test]
fn a_ticket_signed_by_node_with_a_key_from_openssl_is_good() {
    let key = "-----BEGIN PUBLIC KEY-----\n\
                   MCowBQYDK2VwAyEAz0CXqDaynmxKJmIDPyZiEGJe8QKmhPIzuYc/PeV+YR0=\n\
                   -----END PUBLIC KEY-----\n";
    let token = "eyJhbGciOiJFZERTQSJ9.\
                     eyJzdWIiOiI0MiIsImV4cCI6MTgwMDAwMDA2MCwiaWF0IjoxODAwMDAwMDAwLCJhcmVhIjpbMSwyLDMuNSw0XX0.\
                     1JN8aRo2Nx1kLONxNipbmaI3L2wIllf-ef0sw_soxlMk3omPft1VFBkIYUfyO1UQbdGcwAXXQaLr1WFJio4aAw";
    let area = Area::Rect(Bounds::from_metres([1.0, 2.0, 3.5, 4.0]));
    let expected = Ticket { player: PlayerId(42), ..ticket(area) };
    assert_eq!(TicketChecker::from_pem(key).unwrap().check(token, NOW), Ok(expected));
}

#[test]
fn nbf_and_aud_count() {
    let issuer = TicketIssuer::from_secret([1; 32]);
    let check = |audience: Option<&str>, mut claims: serde_json::Value| {
        (claims["sub"], claims["exp"]) = ("7".into(), 1_900_000_000.into());
        let token = Ed25519.token(&Header::empty(), &Claims::new(claims), &issuer.key).unwrap();
        issuer.checker().for_audience(audience.map(String::from)).check(&token, NOW).err()
    };
    assert_eq!(check(None, json!({ "nbf": 1_800_000_003 })), None);
    assert_eq!(check(None, json!({ "nbf": 1_800_000_004 })), Some(BadTicket::NotYet));
    for aud in [json!("quay"), json!(["chat", "quay"])] {
        assert_eq!(check(Some("quay"), json!({ "aud": aud })), None);
        assert_eq!(check(Some("pier"), json!({ "aud": aud })), Some(BadTicket::OtherAudience));
        assert_eq!(check(None, json!({ "aud": aud })), Some(BadTicket::OtherAudience));
    }
    assert_eq!(check(Some("quay"), json!({})), Some(BadTicket::OtherAudience));
}

#[test]
fn a_ticket_that_is_foreign_altered_or_unsigned_lets_nobody_in() {
    let issuer = TicketIssuer::from_secret([1; 32]);
    let check = |token: &str| issuer.checker().check(token, NOW);
    let token = issuer.issue(&ticket(Area::Anywhere));

    assert_eq!(
        check(&TicketIssuer::from_secret([2; 32]).issue(&ticket(Area::Anywhere))),
        Err(BadTicket::Forged)
    );
    let claims = token.split('.').nth(1).unwrap();
    // The header is {"alg":"none"}.
    assert_eq!(check(&format!("eyJhbGciOiJub25lIn0.{claims}.")), Err(BadTicket::Forged));
    for at in 0..token.len() {
        let mut altered = token.clone();
        altered.replace_range(at..=at, if &token[at..=at] == "A" { "B" } else { "A" });
        assert!(check(&altered).is_err() && check(&token[..at]).is_err(), "at byte {at}");
    }
}
