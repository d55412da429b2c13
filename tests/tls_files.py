"""Creates throwaway certificates with the openssl command."""

import subprocess
from pathlib import Path

from stepmark.transport.handshake import TlsFiles


def create_tls_files(output_directory: Path) -> TlsFiles:
    """Create a new authority, and a certificate that it signs for both client and server use."""
    output_directory.mkdir(parents=True, exist_ok=True)
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    for arguments in (
        "-subj /CN=authority -keyout authority.key -out authority.pem"
        " -addext keyUsage=critical,keyCertSign",
        "-subj /CN=node -keyout node.key -out node.pem -CA authority.pem -CAkey authority.key"
        " -addext basicConstraints=critical,CA:FALSE",
    ):
        command = f"{request} {arguments}".split()
        subprocess.run(command, cwd=output_directory, check=True, capture_output=True)
    return TlsFiles(
        certificate=str(output_directory / "node.pem"),
        key=str(output_directory / "node.key"),
        authority=str(output_directory / "authority.pem"),
    )
