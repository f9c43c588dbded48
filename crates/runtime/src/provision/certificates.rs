//! X.509 certificates for the links, the tunnels and the API.
//!
//! None expires, so no step of a wall clock can part the cluster. They end by rotation.

use anyhow::{Context, Result};
use nordlicht_core::NodeId;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose,
};

use crate::ApiTls;
use crate::config::{Key32, dns_name, tunnel_name};

const API_AUTHORITY: &str = "Nordlicht API authority";

/// Everything follows from the root, so provisioning twice writes the same bytes.
pub struct LinkAuthority<'a> {
    root: &'a Key32,
    issuer: CertifiedIssuer<'static, KeyPair>,
}

impl<'a> LinkAuthority<'a> {
    pub fn new(generation: u16, root: &'a Key32) -> Result<Self> {
        Self::named(&format!("Nordlicht link authority {generation}"), root)
    }

    pub fn named(name: &str, root: &'a Key32) -> Result<Self> {
        let params = authority(name);
        let key = ed25519(root.derive(format_args!("authority")))?;
        Ok(Self { root, issuer: CertifiedIssuer::self_signed(params, key)? })
    }

    pub fn pem(&self) -> String {
        self.issuer.pem()
    }

    /// All tunnels share one, since it proves no more than that the caller has reached one of them.
    /// It has the names of all earlier generations too, for the devices that were flashed then.
    pub fn certify_tunnel(&self, generation: u32) -> Result<ApiTls> {
        let key = ed25519(match generation {
            0 => self.root.derive(format_args!("certificate")),
            _ => self.root.derive(format_args!("certificate {generation}")),
        })?;
        let certificate = server("Nordlicht tunnel", (0..=generation).map(tunnel_name).collect())?
            .signed_by(&key, &self.issuer)?;
        Ok(ApiTls { certificate: certificate.pem(), key: key.serialize_pem() })
    }

    /// A node's certificate and its key, in PEM.
    pub fn certify(&self, id: NodeId) -> Result<(String, String)> {
        let key = ed25519(self.root.derive(format_args!("certificate {id}")))?;
        let mut params = server(&id.to_string(), vec![dns_name(id)])?;
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        Ok((params.signed_by(&key, &self.issuer)?.pem(), key.serialize_pem()))
    }
}

/// P-256, because browsers refuse Ed25519 certificates.
pub fn api_authority() -> Result<ApiTls> {
    let key = KeyPair::generate()?;
    Ok(ApiTls { certificate: authority(API_AUTHORITY).self_signed(&key)?.pem(), key: key.serialize_pem() })
}

pub fn api_certificate(signer: &ApiTls, names: Vec<String>) -> Result<ApiTls> {
    let issuer = Issuer::new(authority(API_AUTHORITY), KeyPair::from_pem(&signer.key)?);
    let key = KeyPair::generate()?;
    let params = server("Nordlicht API", names).context("`api_names` must be DNS names in ASCII")?;
    Ok(ApiTls { certificate: params.signed_by(&key, &issuer)?.pem(), key: key.serialize_pem() })
}

fn named(name: &str, mut params: CertificateParams) -> CertificateParams {
    params.distinguished_name.push(DnType::CommonName, name);
    // The default is 1975, and a machine whose clock has no battery starts in 1970.
    params.not_before = rcgen::date_time_ymd(1970, 1, 1);
    params
}

fn authority(name: &str) -> CertificateParams {
    let mut params = named(name, CertificateParams::default());
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn server(name: &str, names: Vec<String>) -> Result<CertificateParams> {
    let mut params = named(name, CertificateParams::new(names)?);
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    Ok(params)
}

fn ed25519(seed: Key32) -> Result<KeyPair> {
    /// What precedes the seed in an Ed25519 key in PKCS #8.
    const PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
    Ok(KeyPair::try_from([PREFIX, &seed.0].concat())?)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use nordlicht_core::Role;
    use rustls::pki_types::pem::PemObject;
    use rustls::pki_types::{CertificateDer, UnixTime};
    use rustls::server::ParsedCertificate;

    use super::*;

    #[test]
    fn a_node_is_recognised_whatever_the_wall_clock_says() {
        let root = Key32([7; 32]);
        let authority = LinkAuthority::new(1, &root).unwrap();
        let der = |pem: String| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
        let mut roots = rustls::RootCertStore::empty();
        roots.add(der(authority.pem())).unwrap();
        let node = der(authority.certify(Role::Gateway.node(0)).unwrap().0);
        let node = ParsedCertificate::try_from(&node).unwrap();
        #[allow(deprecated, reason = "the provider that the links use")]
        let algorithms = rustls::crypto::ring::default_provider().signature_verification_algorithms.all;
        for seconds in [0, 1 << 35] {
            let now = UnixTime::since_unix_epoch(Duration::from_secs(seconds));
            rustls::client::verify_server_cert_signed_by_trust_anchor(&node, &roots, &[], now, algorithms)
                .unwrap();
        }
    }
}
