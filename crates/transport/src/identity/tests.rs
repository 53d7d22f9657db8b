use super::*;

/// Made for this test by `quayside init` of d39c311a. No cluster uses its key.
const FIRST: &str = include_str!("self-signed.pem");

fn day(nth: i64) -> SystemTime {
    time(Chain::read(FIRST, FIRST).unwrap().valid_from + (nth + 1) * DAY + DAY / 2)
}

fn gate_on(date: SystemTime) -> Identity {
    let gate = Identity::renewing(FIRST).unwrap();
    gate.set_time(date);
    gate
}

#[test]
fn on_every_day_of_an_admission_any_gate_shows_a_certificate_that_a_browser_takes() {
    let (pins, running) = (gate_on(day(0)).pins_until(day(400)), gate_on(day(0)));
    assert_eq!(pins[0], Identity::from_pem(FIRST, FIRST).unwrap().hash());
    for today in (-1..=400).map(day) {
        running.set_time(today);
        assert!(pins.contains(&running.hash()));
        assert_eq!(running.hash(), gate_on(today).pins_until(today)[0]);

        let shown = running.present().1;
        let (_, shown) = x509_parser::parse_x509_certificate(&shown.cert[0]).unwrap();
        let [from, until] =
            [shown.validity().not_before, shown.validity().not_after].map(|it| it.timestamp());
        assert!(from + DAY <= seconds(today) && seconds(today) + DAY <= until && until - from < 14 * DAY);
        shown.verify_signature(None).unwrap();
    }
}

/// If this fails, admissions that an earlier release wrote no longer let browsers in.
#[test]
fn the_certificates_to_come_are_the_same_in_every_release() {
    assert_eq!(
        gate_on(day(365)).hash().to_string(),
        "8fe7f8436146f5aacd2bf64d54f7aa6757c8d5d3d4e383d17d6679cfb4e7641f"
    );
}

#[test]
fn a_certificate_that_an_authority_has_signed_is_not_pinned() {
    let [key, authority] = [(); 2].map(|()| rcgen::KeyPair::generate().unwrap());
    let params = rcgen::CertificateParams::default();
    let pins = |certificate: rcgen::Certificate| {
        Identity::from_pem(&certificate.pem(), &key.serialize_pem()).unwrap().coming_pins().len()
    };
    assert_eq!(pins(params.signed_by(&key, &rcgen::Issuer::from_params(&params, authority)).unwrap()), 0);
    assert_eq!(pins(params.self_signed(&key).unwrap()), 1);
}
