"""An API that accepts the login service's access tokens, with Authlib's stock validator."""

import time
from functools import lru_cache
from typing import Any

import requests
from authlib.integrations.flask_oauth2 import ResourceProtector
from authlib.oauth2.rfc9068 import JWTBearerTokenValidator
from flask import Blueprint

# The API's entry in login.json has these.
RESOURCE = "urn:example:orders"
SCOPE = "orders:read"
SECOND_FACTOR_ACR = "urn:splitpass:acr:mfa"
TIMEOUT_SECONDS = 10


@lru_cache(maxsize=1)
def fetch_keys(issuer: str, _minute: int) -> object:
    """Return the signing keys. The second argument makes the cache last a minute."""
    url = f"{issuer}/.well-known/openid-configuration"
    metadata = requests.get(url, timeout=TIMEOUT_SECONDS).json()
    return requests.get(metadata["jwks_uri"], timeout=TIMEOUT_SECONDS).json()


def create_api(issuer: str) -> Blueprint:
    """Return the API. It asks the login service about no token."""

    class Validator(JWTBearerTokenValidator):
        def get_jwks(self) -> object:
            return fetch_keys(issuer, int(time.time() / 60))

    require_token = ResourceProtector()
    require_token.register_token_validator(Validator(issuer, RESOURCE))
    api = Blueprint("api", __name__)

    @api.get("/orders")
    def list_orders() -> dict[str, Any]:
        with require_token.acquire(SCOPE) as token:
            return {"owner": token["sub"], "orders": ["A teapot"]}

    @api.get("/invoices")
    def list_invoices() -> dict[str, Any] | tuple[str, int, dict[str, str]]:
        with require_token.acquire(SCOPE) as token:
            if token.get("acr") in (SECOND_FACTOR_ACR, "phr"):
                return {"owner": token["sub"], "invoices": ["12.00 for a teapot"]}
        # RFC 9470: the challenge tells the application which level to request.
        error = "insufficient_user_authentication"
        challenge = f'Bearer error="{error}", acr_values="{SECOND_FACTOR_ACR}"'
        return "", 401, {"WWW-Authenticate": challenge}

    return api
