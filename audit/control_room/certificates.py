"""Authorities and certificates, as a control room would make them."""

from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec


class Identity:
    """An authority, unless it has an issuer."""

    def __init__(self, folder: Path, name: str, issuer: "Identity | None" = None) -> None:
        self.private = ec.generate_private_key(ec.SECP256R1())
        self.name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
        signer, now = issuer or self, datetime.now(UTC)
        certificate = (
            x509.CertificateBuilder(signer.name, self.name, self.private.public_key(), x509.random_serial_number())
            .not_valid_before(now - timedelta(days=1))
            .not_valid_after(now + timedelta(days=1))
            .add_extension(x509.BasicConstraints(ca=not issuer, path_length=None), critical=True)
            .sign(signer.private, hashes.SHA256())
        )
        pem, plain = serialization.Encoding.PEM, serialization.NoEncryption()
        self.certificate, self.key = str(folder / f"{name}.pem"), str(folder / f"{name}.key")
        Path(self.certificate).write_bytes(certificate.public_bytes(pem))
        Path(self.key).write_bytes(self.private.private_bytes(pem, serialization.PrivateFormat.PKCS8, plain))
