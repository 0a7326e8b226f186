"""Which certificates are believed: the authority's, unless they have expired or been revoked."""

import ssl
from pathlib import Path
from typing import Any

from .closing import SharedSocket


def context(authority: Path, retired: dict[str, int]) -> ssl.SSLContext:
    """TLS whose handshake fails for a replaced machine, so that it is never shown the token."""

    class Socket(SharedSocket):
        def do_handshake(self, block: bool = False) -> None:
            super().do_handshake(block)
            certificate: Any = self.getpeercert()
            # Behind a load balancer, only the certificate says which node this is.
            for _, name in certificate["subjectAltName"]:
                if _generation(certificate["serialNumber"]) < retired.get(name, 0):
                    why = f"the certificate of {name} was revoked when its machine was replaced"
                    raise ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, why)

    tls = ssl.create_default_context(cafile=authority)
    tls.sslsocket_class = Socket
    return tls


def _generation(serial_number: str) -> int:
    """A node's serial number is 17 bytes: a 1, the generation in 8, and 8 more."""
    serial = bytes.fromhex(serial_number)
    return int.from_bytes(serial[1:9]) if len(serial) == 17 and serial[0] == 1 else 0
