//! Certificates and keys as people save and paste them: with any line ends, indentation, or text around them.

use ::pem::Pem;
use rustls::pki_types::pem::{PemObject, SectionKind};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::BadCertificate;

/// All of them, in order. There is at least one.
pub fn certificates(text: &str) -> Result<Vec<CertificateDer<'static>>, BadCertificate> {
    read(text, "certificate")
}

pub fn private_key(text: &str) -> Result<PrivateKeyDer<'static>, BadCertificate> {
    Ok(read(text, "private key")?.swap_remove(0))
}

fn read<T: PemObject>(text: &str, what: &str) -> Result<Vec<T>, BadCertificate> {
    let blocks =
        ::pem::parse_many(text).map_err(|error| BadCertificate(format!("its PEM is damaged ({error})")))?;
    if blocks.len() < text.matches("-----BEGIN ").count() {
        return Err(BadCertificate("it is cut short: a BEGIN line has no END line".into()));
    }
    let is_locked =
        |block: &Pem| block.tag() == "ENCRYPTED PRIVATE KEY" || block.headers().get("DEK-Info").is_some();
    let (locked, open): (Vec<_>, Vec<_>) = blocks.into_iter().partition(is_locked);
    let wanted =
        |block: Pem| T::from_pem(SectionKind::try_from(block.tag().as_bytes()).ok()?, block.into_contents());
    let found = Vec::from_iter(open.into_iter().filter_map(wanted));
    match (found.is_empty(), locked.is_empty()) {
        (false, _) => Ok(found),
        (true, true) => Err(BadCertificate(format!("it holds no {what} in PEM form"))),
        (true, false) => {
            Err(BadCertificate("its key has a passphrase; remove that with `openssl pkey`".into()))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Identity;

    #[test]
    fn a_pasted_chain_and_key_read_as_the_clean_ones_do() {
        let ((own, key), (other, _)) = (Identity::self_signed_pem(), Identity::self_signed_pem());
        let clean = format!("{own}{other}{key}");
        assert_eq!(certificates(&clean).unwrap().len(), 2);
        for pasted in [
            format!("\u{feff}{own}\u{feff}{other}\u{feff}{key}"),
            format!("Bag Attributes\n  name: x\n{own}\n\n# the next\n{other}{key} \n\n"),
            format!("-----BEGIN EC PARAMETERS-----\nBggqhkjOPQMBBw==\n-----END EC PARAMETERS-----\n{clean}"),
            [&own, &other, &key].map(|it| it.trim()).concat(),
            clean.replace('\n', "\r\n"),
            clean.replace('\n', " \t\n    "),
            clean.replace('\n', " "),
        ] {
            assert_eq!(certificates(&pasted).unwrap(), certificates(&clean).unwrap(), "{pasted}");
            assert_eq!(private_key(&pasted).unwrap(), private_key(&clean).unwrap(), "{pasted}");
        }
    }

    #[test]
    fn what_cannot_be_read_is_refused_with_its_cause() {
        let (own, key) = Identity::self_signed_pem();
        assert!(certificates(&(own.clone() + &own[..100])).unwrap_err().0.contains("cut short"));
        assert!(certificates(&key).unwrap_err().0.contains("no certificate"));
        let locked = key.replace("PRIVATE KEY", "ENCRYPTED PRIVATE KEY");
        assert!(private_key(&locked).unwrap_err().0.contains("passphrase"));
    }
}
