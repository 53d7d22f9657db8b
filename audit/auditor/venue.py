"""What a cluster's file and keys say: its parts, its operator's token, and how to sign a ticket."""

import base64
import json
import time
import tomllib
from pathlib import Path

from cryptography.hazmat.primitives.serialization import load_pem_private_key


def address(text):
    host, port = text.rsplit(":", 1)
    return host, int(port)


def base64url(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def token(claims, sign, algorithm="EdDSA"):
    signed = ".".join(base64url(json.dumps(part).encode()) for part in ({"alg": algorithm}, claims))
    return f"{signed}.{base64url(sign(signed.encode()))}"


class Venue:
    def __init__(self, config):
        settings = tomllib.loads(Path(config).read_text())
        self.config, self.parts = config, settings["parts"]
        self.capacity = settings.get("capacity")
        self.keys = Path(config).parent / settings["keys"]
        self.gates = [name for name, part in self.parts.items() if "public" in part]
        self.operator_token = (self.keys / "operator.token").read_text().strip()

    def public(self, gate):
        return address(self.parts[self.gates[gate]]["public"])

    def publics(self):
        return [self.parts[name]["public"] for name in self.gates]

    def on_machine(self, machine):
        return [name for name, part in self.parts.items() if part["machine"] == machine]

    def sign(self, data):
        return load_pem_private_key((self.keys / "tickets.key").read_bytes(), None).sign(data)

    def ticket(self, player, area=None, valid_s=86_400, role=None):
        claims = {"sub": str(player), "exp": int(time.time()) + valid_s}
        return token(claims | ({"area": area} if area else {}) | ({"role": role} if role else {}), self.sign)
