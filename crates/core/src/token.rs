//! Bearer tokens. They are signed offline with a cluster's admin key, so servers hold only its public half.

use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ed25519_dalek::{Signature, Signer};
use nordlicht_wire::{RegionId, SigningKey, VerifyingKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::ClusterTime;

/// Names the format, and is signed with the claims, so that no other signed message passes for a token.
const PREFIX: &str = "nl1.";
/// Bounds the work that a stranger's token causes.
const MAX_SIGNATURES: usize = 3;
pub const MAX_NAME_BYTES: usize = 64;

/// What a token allows. Tokens hold a role by its place in this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TokenRole {
    /// Reads what shows no household's power. Every other role includes it, and sees all aggregates exactly.
    Viewer,
    /// Also arms, disarms and changes the control law.
    Operator,
    /// Does what every other role does, and enrols devices, adds and removes nodes, and revokes tokens.
    Admin,
    /// Also reads single households' readings.
    Analyst,
}

impl TokenRole {
    pub const ALL: [Self; 4] = [Self::Viewer, Self::Operator, Self::Admin, Self::Analyst];

    pub const fn name(self) -> &'static str {
        match self {
            Self::Viewer => "viewer",
            Self::Operator => "operator",
            Self::Admin => "admin",
            Self::Analyst => "analyst",
        }
    }
}

impl fmt::Display for TokenRole {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// Revoking names it.
    pub id: u64,
    /// Who holds it, for the audit log.
    pub name: String,
    pub role: TokenRole,
    /// Milliseconds of cluster time since 1970. If there is one, it follows the other claims.
    #[serde(skip)]
    pub expires_ms: Option<u64>,
    /// Only a token that expires can have one, which then follows the expiry.
    #[serde(skip)]
    pub errand: Option<Errand>,
    /// If there are any, it gives orders only for these. They follow the errand, which then has no path.
    #[serde(skip)]
    pub regions: Vec<RegionId>,
}

/// What narrows the token that a subcommand makes for one request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Errand {
    /// It is not valid before this. So it lasts for minutes, whichever clock it was made by.
    pub from_ms: u64,
    /// The one path of the API that it is for.
    pub path: String,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    #[error("a token's name takes 1 to {MAX_NAME_BYTES} bytes and no control characters")]
    BadName,
    #[error("this is not a token; make one with `nordlicht token`")]
    Malformed,
    #[error("the token was not signed with this cluster's admin key")]
    Forged,
    #[error("the token has been revoked")]
    Revoked,
    #[error("the token has expired; make a new one with `nordlicht token`")]
    Expired,
    #[error("this takes the {needed} role, and the token has {held}")]
    TooSmall { held: TokenRole, needed: TokenRole },
    #[error("this token gives orders only for the regions {0:?}")]
    OtherRegion(Vec<RegionId>),
}

/// The id of a token that expires begins with this, and goes on with the day by which it has.
const DATED_ID: u64 = 0x4e4c;
const DAY_MS: u64 = 86_400_000;
/// Older releases made ids at random, and no token of theirs has an earlier day.
const FIRST_DAY: u64 = 20_800;

/// An id that says when its revocation may be forgotten.
pub fn dated_id(random: u64, expires_ms: Option<u64>) -> u64 {
    let day = expires_ms.and_then(|ms| u16::try_from(ms.div_ceil(DAY_MS)).ok());
    day.map_or(random | 1 << 63, |day| DATED_ID << 48 | u64::from(day) << 32 | random >> 32)
}

pub fn has_expired(id: u64, time: ClusterTime) -> bool {
    id >> 48 == DATED_ID && (FIRST_DAY..=time.ms() / DAY_MS).contains(&(id >> 32 & 0xffff))
}

impl Token {
    pub fn mint(&self, admin_key: &SigningKey) -> Result<String, TokenError> {
        self.mint_for_all([admin_key.clone()])
    }

    /// A token that each of these keys accepts, for a cluster whose nodes don't all have the newest yet.
    pub fn mint_for_all(
        &self,
        admin_keys: impl IntoIterator<Item = SigningKey>,
    ) -> Result<String, TokenError> {
        if !(1..=MAX_NAME_BYTES).contains(&self.name.len()) || self.name.contains(char::is_control) {
            return Err(TokenError::BadName);
        }
        let claims = match (self.expires_ms, &self.errand) {
            (expires_ms, errand) if !self.regions.is_empty() => postcard::to_stdvec(&(
                self,
                expires_ms.unwrap_or(u64::MAX),
                errand.clone().unwrap_or_default(),
                &self.regions,
            )),
            (Some(expires_ms), None) => postcard::to_stdvec(&(self, expires_ms)),
            (expires_ms, Some(errand)) => postcard::to_stdvec(&(self, expires_ms.unwrap_or(0), errand)),
            (None, None) => postcard::to_stdvec(self),
        };
        let claims = claims.expect("claims always encode");
        let signed = format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(claims));
        let signatures = admin_keys.into_iter().flat_map(|key| key.sign(signed.as_bytes()).to_bytes());
        Ok(format!("{signed}.{}", URL_SAFE_NO_PAD.encode(signatures.collect::<Vec<_>>())))
    }

    /// The claims of `text`, if the admin key signed them and `revoked` says no of their id.
    pub fn verify(
        text: &str,
        admin_key: &VerifyingKey,
        revoked: impl FnOnce(u64) -> bool,
    ) -> Result<Self, TokenError> {
        let decode = |part| URL_SAFE_NO_PAD.decode(part).map_err(|_| TokenError::Malformed);
        let (signed, signature) = text.rsplit_once('.').ok_or(TokenError::Malformed)?;
        let claims = decode(signed.strip_prefix(PREFIX).ok_or(TokenError::Malformed)?)?;
        let signatures = decode(signature)?;
        let (signatures @ [_, ..], []) = signatures.as_chunks() else { return Err(TokenError::Malformed) };
        let is_valid =
            |bytes| admin_key.verify_strict(signed.as_bytes(), &Signature::from_bytes(bytes)).is_ok();
        if !signatures.iter().take(MAX_SIGNATURES).any(is_valid) {
            return Err(TokenError::Forged);
        }
        let token = Self::from_claims(&claims).map_err(|_| TokenError::Malformed)?;
        if revoked(token.id) { Err(TokenError::Revoked) } else { Ok(token) }
    }

    fn from_claims(claims: &[u8]) -> postcard::Result<Self> {
        fn next<T: DeserializeOwned>(rest: &mut &[u8]) -> postcard::Result<Option<T>> {
            let taken = (!rest.is_empty()).then(|| postcard::take_from_bytes(rest)).transpose()?;
            *rest = taken.as_ref().map_or(&[], |(_, after)| after);
            Ok(taken.map(|(claim, _)| claim))
        }
        let (token, mut rest) = postcard::take_from_bytes(claims)?;
        Ok(Self {
            expires_ms: next(&mut rest)?.filter(|ms| *ms != u64::MAX),
            errand: next::<Errand>(&mut rest)?.filter(|errand| !errand.path.is_empty()),
            regions: next(&mut rest)?.unwrap_or_default(),
            ..token
        })
    }

    /// None stands for what concerns the whole fleet.
    pub fn require_region(&self, region: Option<RegionId>) -> Result<(), TokenError> {
        let allowed = self.regions.is_empty() || region.is_some_and(|it| self.regions.contains(&it));
        if allowed { Ok(()) } else { Err(TokenError::OtherRegion(self.regions.clone())) }
    }

    pub fn valid_at(&self, time: ClusterTime) -> Result<(), TokenError> {
        let from_ms = self.errand.as_ref().map_or(0, |errand| errand.from_ms);
        let life = from_ms..self.expires_ms.unwrap_or(u64::MAX);
        if life.contains(&time.ms()) { Ok(()) } else { Err(TokenError::Expired) }
    }

    pub fn require(&self, needed: TokenRole) -> Result<(), TokenError> {
        let allowed = self.role == needed || self.role == TokenRole::Admin || needed == TokenRole::Viewer;
        if allowed { Ok(()) } else { Err(TokenError::TooSmall { held: self.role, needed }) }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn key(seed: u8) -> SigningKey {
        SigningKey::from_bytes(&[seed; 32])
    }

    fn token(role: TokenRole) -> Token {
        Token {
            id: 7,
            name: "Søren, night shift".into(),
            role,
            expires_ms: None,
            errand: None,
            regions: Vec::new(),
        }
    }

    #[test]
    fn only_the_right_key_and_an_unrevoked_id_pass() {
        let text = token(TokenRole::Operator).mint(&key(1)).unwrap();
        assert_eq!(Token::verify(&text, &key(1).verifying_key(), |_| false), Ok(token(TokenRole::Operator)));
        assert_eq!(Token::verify(&text, &key(2).verifying_key(), |_| false), Err(TokenError::Forged));
        assert_eq!(Token::verify(&text, &key(1).verifying_key(), |id| id == 7), Err(TokenError::Revoked));
    }

    #[test]
    fn a_viewers_signature_does_not_fit_an_admins_claims() {
        let [viewer, admin] = [TokenRole::Viewer, TokenRole::Admin].map(|r| token(r).mint(&key(1)).unwrap());
        let spliced = format!("{}.{}", admin.rsplit_once('.').unwrap().0, viewer.rsplit_once('.').unwrap().1);
        assert_eq!(Token::verify(&spliced, &key(1).verifying_key(), |_| false), Err(TokenError::Forged));
    }

    #[test]
    fn only_analysts_and_admins_read_households() {
        use TokenRole::{Admin, Analyst, Operator, Viewer};
        let holders = |needed| {
            Vec::from_iter(TokenRole::ALL.into_iter().filter(|role| token(*role).require(needed).is_ok()))
        };
        assert_eq!(holders(Viewer), TokenRole::ALL);
        assert_eq!(
            [Operator, Admin, Analyst].map(holders),
            [&[Operator, Admin][..], &[Admin], &[Admin, Analyst]]
        );
    }

    #[test]
    fn an_expiry_is_signed_and_ends_the_token() {
        let text = Token { expires_ms: Some(5000), ..token(TokenRole::Viewer) }.mint(&key(1)).unwrap();
        let read = Token::verify(&text, &key(1).verifying_key(), |_| false).unwrap();
        assert_eq!(
            [4_999_999, 5_000_000].map(|us| read.valid_at(ClusterTime(us))),
            [Ok(()), Err(TokenError::Expired)]
        );
    }

    #[test]
    fn an_errand_is_signed_and_holds_only_for_its_minutes() {
        let errand = Some(Errand { from_ms: 4000, path: "/v1/status".into() });
        let made = Token { expires_ms: Some(5000), errand, ..token(TokenRole::Viewer) };
        let read = Token::verify(&made.mint(&key(1)).unwrap(), &key(1).verifying_key(), |_| false).unwrap();
        assert_eq!(
            [3999, 4000, 5000].map(|ms| read.valid_at(ClusterTime(ms * 1000)).is_ok()),
            [false, true, false]
        );
        assert_eq!(read, made);
    }

    proptest! {
        #[test]
        fn garbage_is_refused(text in "(nl1\\.)?[ -~]{0,40}\\.?[A-Za-z0-9_-]{0,90}") {
            prop_assert!(Token::verify(&text, &key(1).verifying_key(), |_| false).is_err());
        }
    }
}
