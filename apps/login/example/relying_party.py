"""An application that logs users in through the login service, with Authlib's stock client.

Usage: relying_party.py [--issuer URL] [--port PORT] [--client-id ID]
The client's secret comes from the environment variable CLIENT_SECRET.
It also serves the API of orders_api.py, which it calls as it would one on another host.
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
from werkzeug.datastructures import WWWAuthenticate

from orders_api import RESOURCE, SCOPE, create_api

PAGE = """<!doctype html><html lang="en"><title>Example application</title>
<h1>Example application</h1>
{% if claims %}
  <p>Logged in as <b id="email">{{ claims.email }}</b>, with the subject
  <b id="subject">{{ claims.sub }}</b>. <a href="/logout">Log out</a>
  <ul><li><a href="/orders">Call the API</a>
  <li><a href="/invoices">Call the API with a second factor</a></ul>
{% else %}
  <p>{{ error }} <a href="/login">Log in</a>
{% endif %}"""
API_PAGE = """<!doctype html><html lang="en"><title>Example application</title>
<h1>The API answered {{ response.status_code }}</h1>
<pre>{{ response.text }}</pre><a href="/">Back</a>"""
UNAVAILABLE_PAGE = """<!doctype html><html lang="en"><title>Example application</title>
<h1>Temporarily unavailable</h1>
<p>The login service has a problem. <a href="/">Try again</a> <a href="/logout">Log out</a>"""


def create_application(issuer: str, api_url: str, client_id: str, client_secret: str) -> Flask:
    """Return the application. Its session cookie holds the user's tokens."""
    application = Flask(__name__)
    application.secret_key = secrets.token_bytes(32)
    application.permanent_session_lifetime = timedelta(days=14)
    application.config["SESSION_COOKIE_SAMESITE"] = "Lax"
    application.register_blueprint(create_api(issuer), url_prefix="/api")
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
        session.pop("api_request", None)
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

    @application.get("/<any(orders, invoices):name>")
    def call_api(name: str) -> str | Response:
        token = session.get("token", {})
        headers = {"Authorization": f"Bearer {token.get('access_token')}"}
        response = client.get(f"{api_url}/{name}", headers=headers, withhold_token=True)
        challenge = WWWAuthenticate.from_header(response.headers.get("WWW-Authenticate"))
        acr_values = challenge.get("acr_values") if challenge else None
        # If the API refuses the token that was just requested, a repetition would loop.
        is_repetition = session.pop("api_request", None) == [acr_values]
        if response.status_code not in (401, 403) or is_repetition:
            return render_template_string(API_PAGE, response=response)
        session["api_request"] = [acr_values]
        scope = f"openid email {SCOPE}"
        return request_token(request.path, scope=scope, resource=RESOURCE, acr_values=acr_values)

    @application.get("/login")
    def start_login() -> Response:
        return request_token("/", prompt=request.args.get("prompt"))

    def request_token(return_path: str, **parameters: str | None) -> Response:
        # The login may need an e-mailed link, and the browser may restart before it is opened.
        session.permanent = True
        session["return_path"] = return_path
        callback_url = url_for("finish_login", _external=True)
        response: Response = client.authorize_redirect(callback_url, **parameters)
        return response

    @application.get("/callback")
    def finish_login() -> Response:
        # Checks the state, sends the PKCE verifier, and validates the ID token and its nonce.
        session["token"] = client.authorize_access_token()
        return redirect(session.pop("return_path", "/"))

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
        session.pop("api_request", None)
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
    api_url, secret = f"http://127.0.0.1:{options.port}/api", os.environ["CLIENT_SECRET"]
    application = create_application(options.issuer, api_url, options.client_id, secret)
    application.run("127.0.0.1", options.port)


if __name__ == "__main__":
    main()
