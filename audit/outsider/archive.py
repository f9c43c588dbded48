"""A SeaweedFS as the cluster's archive. Only this run's network reaches it, so my own requests go unsigned."""

import contextlib
import http.client
import ipaddress
import json
import os
import re
import shutil
import ssl
import subprocess
import tempfile
import threading
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from .network import IP

ADDRESS, BUCKET = (IP["archive"], 8333), "/nordlicht"
KEY_ID, SECRET = "outsider", "for-this-run-only"
# Its clock can't leap, and signatures are good for 15 minutes. So the nodes' clocks start behind, and leap once.
BEHIND_S = 700
ARCHIVE_TABLE = f'[archive]\nurl = "https://{ADDRESS[0]}:{ADDRESS[1]}{BUCKET}"\nafter_s = 0\n'


def archive_environment(folder: Path) -> dict[str, str]:
    key = {"NORDLICHT_ARCHIVE_KEY_ID": KEY_ID, "NORDLICHT_ARCHIVE_SECRET": SECRET}
    return key | {"SSL_CERT_FILE": str(folder / "store.pem"), "NO_PROXY": ADDRESS[0]}


def certify(folder: Path) -> tuple[Path, Path]:
    """Writes a self-signed certificate and its key."""
    key, name, day = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string("CN=store"), timedelta(1)
    addresses = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(ADDRESS[0]))])
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, datetime.now(UTC) - day, datetime.now(UTC) + day)
    signed, pem = builder.add_extension(addresses, False).sign(key, hashes.SHA256()), serialization.Encoding.PEM
    (folder / "store.pem").write_bytes(signed.public_bytes(pem))
    secret = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    (folder / "store.key").write_bytes(secret)
    return folder / "store.pem", folder / "store.key"


class Archive:
    def __init__(self, folder: Path) -> None:
        self.data, self.mirror, self.lock = folder / "store", folder / "mirror", threading.Lock()
        self.data.mkdir()
        self.mirror.mkdir()
        self.sockets = tempfile.TemporaryDirectory()  # The store's sockets have fixed names.
        certificate, key = certify(folder)
        credentials = [{"accessKey": KEY_ID, "secretKey": SECRET}]
        users: list[dict[str, object]] = [{"name": "cluster", "credentials": credentials}, {"name": "anonymous"}]
        rights = {"actions": ["Admin", "Read", "Write", "List"]}
        (folder / "store.json").write_text(json.dumps({"identities": [user | rights for user in users]}))
        self.tls = ssl.create_default_context(cafile=certificate)
        command = (
            f"weed -logdir {self.data} server -dir {self.data} -ip {ADDRESS[0]} -ip.bind {ADDRESS[0]}"
            " -master.telemetry=false -master.volumeSizeLimitMB 64 -volume.max 100 -volume.minFreeSpace 100MiB"
            f" -s3 -s3.port {ADDRESS[1]} -s3.port.iceberg 0 -s3.cert.file {certificate} -s3.key.file {key}"
            f" -s3.config {folder}/store.json"
        )
        with (folder / "store.txt").open("w") as log:
            settings = os.environ | {"TMPDIR": self.sockets.name}
            self.process = subprocess.Popen(command.split(), stdout=log, stderr=log, env=settings)
        deadline = time.monotonic() + 120
        while True:
            try:
                self.ask("PUT", "")
                break
            except OSError:
                assert time.monotonic() < deadline, f"the store did not start: see {log.name}"
                time.sleep(0.5)

    def ask(self, method: str, path: str, body: bytes | None = None) -> bytes:
        with contextlib.closing(http.client.HTTPSConnection(*ADDRESS, timeout=30, context=self.tls)) as connection:
            connection.request(method, BUCKET + path, body)
            reply = connection.getresponse()
            if reply.status >= 300:
                raise OSError(f"the store answered {reply.status} to {method} {path}")
            return reply.read()

    def objects(self) -> dict[str, int]:
        """The path and size of each."""
        listing = self.ask("GET", "?list-type=2").decode()
        assert "<IsTruncated>true" not in listing
        return {f"/{key}": int(size) for key, size in re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)</Size>", listing)}

    def mirrored(self) -> Path:
        """A folder with the sealed files that the store has now."""
        with self.lock:
            wanted = {self.mirror / Path(path).name: path for path in self.objects() if path.endswith(".sealed")}
            for file in set(self.mirror.iterdir()) - set(wanted):
                file.unlink()
            for file, path in wanted.items():
                if not file.exists():
                    (self.mirror / "draft").write_bytes(self.ask("GET", path))
                    (self.mirror / "draft").rename(file)
        return self.mirror

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.data)
        self.sockets.cleanup()
