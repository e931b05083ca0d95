import json
import math
import re
from collections.abc import Sequence
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path


@dataclass(frozen=True, kw_only=True)
class Config:
    """The settings of a client. Times are in seconds."""

    urls: Sequence[str]
    """The nodes or load balancers. http is allowed only on loopback."""
    token: str = field(repr=False)
    certificate_authority: str | None = field(default=None, repr=False)
    """The content of the cluster's ca.pem. None selects the system's authorities."""
    timeout: float = 30
    """The limit of one call with all its retries."""
    attempt_timeout: float = 5
    """The limit of one attempt, after which another node is tried."""
    overload_timeout: float = 1.5
    """The limit of a call's wait for the cluster's capacity, after which it fails as overloaded."""
    max_in_flight: int = 256
    """The limit of concurrent attempts; further calls wait. Batch requests, and each partition's retries, have as many again."""

    def __post_init__(self) -> None:
        if isinstance(self.urls, str) or not self.urls:
            raise ValueError("urls must be a list of at least one node")
        if not re.fullmatch("[!-~]+", self.token):
            raise ValueError("token is empty, or has a character other than visible ASCII")
        if self.certificate_authority is not None and "-----BEGIN CERTIFICATE-----" not in self.certificate_authority:
            raise ValueError("certificate_authority has no PEM certificate, expected the content of ca.pem")
        for name in ("timeout", "attempt_timeout", "overload_timeout", "max_in_flight"):
            if not 0 < getattr(self, name) < math.inf:
                raise ValueError(f"{name} is {getattr(self, name)}, expected a positive finite number")


def load_cluster_file(path: str | PathLike[str]) -> Config:
    """Reads a cluster.json, and the certificate authority that it names."""
    try:
        document = json.loads(Path(path).read_bytes(), object_pairs_hook=_build_unique_object)
        authority_name = document.get("certificate_authority")
        return Config(
            urls=[node["url"] for node in document["nodes"]],
            token=document["token"],
            certificate_authority=(Path(path).parent / authority_name).read_text() if authority_name else None,
        )
    except KeyError as error:
        raise ValueError(f"cluster file {path}: field {error} is required") from None
    except (AttributeError, TypeError, ValueError) as error:
        raise ValueError(f"cluster file {path}: {error}") from None


def _build_unique_object(members: list[tuple[str, object]]) -> dict[str, object]:
    if len(document := dict(members)) < len(members):
        raise ValueError("an object repeats a key")
    return document
