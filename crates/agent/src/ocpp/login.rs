//! Who a caller says that it is. OCPP's security profiles 1 and 2 both use HTTP's basic authentication.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;

pub struct Login {
    /// The charger's id. It ends the address too, but only here does a password go with it.
    pub id: String,
    password: Vec<u8>,
}

impl Login {
    /// Takes the value of an `Authorization` header.
    pub fn read(header: &[u8]) -> Option<Self> {
        let (scheme, encoded) = header.trim_ascii().split_at_checked("basic ".len())?;
        let decoded = BASE64_STANDARD.decode(encoded.trim_ascii()).ok()?;
        let colon = decoded.iter().position(|byte| *byte == b':')?;
        let id = String::from_utf8(decoded[..colon].to_vec()).ok()?;
        scheme.eq_ignore_ascii_case(b"basic ").then(|| Self { id, password: decoded[colon + 1..].to_vec() })
    }

    /// Some chargers take a password in hexadecimal, and send its bytes. Hashes compare in constant time.
    pub fn has_password(&self, password: &str) -> bool {
        let given = blake3::hash(&self.password);
        given == blake3::hash(password.as_bytes())
            || hex::decode(password).is_ok_and(|it| given == blake3::hash(&it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_password_passes_as_text_or_as_the_bytes_of_its_digits_and_nothing_else_does() {
        let passes = |scheme: &str, sent: &[u8], password| {
            let login = Login::read(format!("{scheme} {}", BASE64_STANDARD.encode(sent)).as_bytes());
            login.is_some_and(|it| it.id == "CP 1" && it.has_password(password))
        };
        assert!(passes("Basic", b"CP 1:a:b", "a:b") && passes("basic", b"CP 1:\x00\xff", "00FF"));
        assert!(!passes("Token", b"CP 1:a:b", "a:b") && !passes("Basic", b"CP 1", ""));
        assert!(!passes("Basic", b"CP 1:a", "a:b") && !passes("Basic", b"CP 1:", "00FF"));
    }
}
