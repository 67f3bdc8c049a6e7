"""An application that logs users in through the login service, with Authlib's stock client.

Usage: relying_party.py [--issuer URL] [--port PORT] [--client-id ID]
The client's secret comes from the environment variable CLIENT_SECRET.
"""

import argparse
import os
import secrets
from datetime import timedelta
from typing import Any

from authlib.integrations.base_client import InvalidTokenError, OAuthError
from authlib.integrations.flask_client import OAuth
from flask import Flask, redirect, render_template_string, request, session, url_for
from requests import RequestException
from werkzeug import Response

PAGE = """<!doctype html><html lang="en"><title>Example application</title>
<h1>Example application</h1>
{% if claims %}
  <p>Logged in as <b id="email">{{ claims.email }}</b>, with the subject
  <b id="subject">{{ claims.sub }}</b>. <a href="/logout">Log out</a>
{% else %}
  <p>{{ error }} <a href="/login">Log in</a>
{% endif %}"""
UNAVAILABLE_PAGE = """<!doctype html><html lang="en"><title>Example application</title>
<h1>Temporarily unavailable</h1>
<p>The login service has a problem. <a href="/">Try again</a> <a href="/logout">Log out</a>"""


def create_application(issuer: str, client_id: str, client_secret: str) -> Flask:
    """Return the application. Its session cookie holds the user's tokens."""
    application = Flask(__name__)
    application.secret_key = secrets.token_bytes(32)
    application.permanent_session_lifetime = timedelta(days=14)
    application.config["SESSION_COOKIE_SAMESITE"] = "Lax"
    client = OAuth(application).register(  # type: ignore[no-untyped-call]
        "login",
        client_id=client_id,
        client_secret=client_secret,
        server_metadata_url=f"{issuer}/.well-known/openid-configuration",
        client_kwargs={"scope": "openid email", "code_challenge_method": "S256"},
    )

    @application.get("/")
    def show_user() -> str | Response:
        # Only the status 401 means that the user's session at the login service has ended.
        claims: dict[str, Any] | None = None
        if "token" in session:
            endpoint = client.load_server_metadata()["userinfo_endpoint"]
            try:
                response = client.get(endpoint, token=session["token"])
            except InvalidTokenError:
                # The access token has expired. A session that still exists gives another silently.
                return redirect(url_for("start_login", prompt="none"))
            if response.status_code not in (200, 401):
                raise OAuthError("temporarily_unavailable")
            claims = response.json() if response.ok else None
            if claims is None:
                del session["token"]
        return render_template_string(PAGE, claims=claims)

    @application.get("/login")
    def start_login() -> Response:
        # The login may need an e-mailed link, and the browser may restart before it is opened.
        session.permanent = True
        response: Response = client.authorize_redirect(
            url_for("finish_login", _external=True), prompt=request.args.get("prompt")
        )
        return response

    @application.get("/callback")
    def finish_login() -> Response:
        # Checks the state, sends the PKCE verifier, and validates the ID token and its nonce.
        session["token"] = client.authorize_access_token()
        return redirect("/")

    @application.get("/logout")
    def log_out() -> Response:
        # The user may yet decline. After a logout, the token gets the status 401.
        response: Response = client.logout_redirect(
            post_logout_redirect_uri=url_for("show_user", _external=True),
            id_token_hint=session.get("token", {}).get("id_token"),
        )
        return response

    @application.errorhandler(RequestException)
    def show_outage(_: Exception) -> tuple[str, int]:
        return UNAVAILABLE_PAGE, 503

    @application.errorhandler(OAuthError)
    def show_error(error: OAuthError) -> tuple[str, int] | Response:
        if error.error in ("temporarily_unavailable", "server_error"):
            return show_outage(error)
        if error.error == "login_required":
            session.pop("token", None)
            return redirect("/")
        # A reload of the callback, or another tab's login, leaves no state to match.
        if error.error == "mismatching_state":
            return render_template_string(PAGE, error="This login request has ended."), 401
        return render_template_string(PAGE, error=error.error), 401

    return application


def main() -> None:
    """Serve the application on loopback."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--issuer", default="http://localhost:3000")
    parser.add_argument("--port", type=int, default=3003)
    parser.add_argument("--client-id", default="example")
    options = parser.parse_args()
    application = create_application(options.issuer, options.client_id, os.environ["CLIENT_SECRET"])
    application.run("127.0.0.1", options.port)


if __name__ == "__main__":
    main()
