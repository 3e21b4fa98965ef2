"""TLS certificates for servers on loopback."""

import subprocess
from pathlib import Path


def create_certificate(directory: Path) -> tuple[str, str]:
    """Writes a self-signed certificate for 127.0.0.1 and its key, and returns their paths."""
    directory.mkdir(exist_ok=True)
    # MinIO requires these file names.
    certificate, key = str(directory / "public.crt"), str(directory / "private.key")
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes"
    command += " -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(
        [*command.split(), "-out", certificate, "-keyout", key], check=True, capture_output=True
    )
    return certificate, key
