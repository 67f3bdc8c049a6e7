//! Entry points for fuzzing the private parsers. Each panics if it finds a bug.

use std::path::Path;
use std::sync::LazyLock;

use aws_lc_rs::signature::Ed25519KeyPair;
use http::{HeaderMap, HeaderValue};
use serde_json::{Value, json};

pub use crate::administration::parse_list;
pub use crate::branding::{CATALOG_SEED, parse_catalog};
pub use crate::config::CONFIG_SEED;
use crate::config::{Config, parse_json};
pub use crate::factors::fuzzing::{create_factor_seed, parse_factor};
use crate::http::find_cookie;
use crate::pages::ReturnPath;
use crate::provider::rules::apis::Apis;
use crate::provider::rules::authentication::Credentials;
use crate::provider::rules::authorization::{
    AuthorizationRequest, AuthorizationResponse, Login, ResponseTarget,
};
use crate::provider::rules::claims::TokenClaims;
use crate::provider::rules::clients::Clients;
use crate::provider::rules::dpop::{ProofContext, verify_proof};
use crate::provider::rules::keys::SigningKeys;
use crate::provider::rules::logout::find_return_url;
use crate::provider::rules::parameters::Parameters;
use crate::provider::rules::tokens::Hint;
use crate::sealing::SealingKeys;
use crate::secrets::{decode_base64url, encode_base64url};

/// Well-formed inputs of [`parse_request`].
pub const REQUEST_SEEDS: [&str; 6] = [
    "client_id=web&response_type=code&scope=openid+read&nonce=n&resource=urn:api",
    "client_id=web&response_type=code&scope=openid+email&nonce=n&state=s&max_age=60&prompt=login\
     &acr_values=phr",
    "client_id=app&redirect_uri=http://127.0.0.1:80/callback&response_type=code&scope=openid\
     &response_mode=fragment&code_challenge_method=S256\
     &code_challenge=E9Melhoa2OwvFrEMTJguCHaoeK1t8URWbuGJSstw-cM",
    "client_id=web&client_secret=wrong&post_logout_redirect_uri=https://web.example/callback",
    "Basic d2ViOndyb25n",
    "a=b; name=/login/a?client=web",
];
/// Well-formed inputs of [`parse_jwt`].
pub const JWT_SEEDS: [&str; 3] = [
    concat!(
        r#"{"alg":"EdDSA","typ":"at+jwt"}"#,
        "\n",
        r#"{"iss":"keyed","sub":"user","aud":"urn:api","client_id":"web","scope":"read","exp":1}"#,
    ),
    concat!(
        r#"{"alg":"Ed25519","typ":"dpop+jwt","jwk":{"kty":"OKP","crv":"Ed25519","#,
        r#""x":"11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}}"#,
        "\n",
        r#"{"jti":"1","htm":"GET","htu":"https://login.example/","iat":1800000000}"#,
    ),
    concat!(
        r#"{"alg":"EdDSA","kid":"1"}"#,
        "\n",
        r#"{"iss":"keyed","sub":"keyed","aud":["https://login.example"],"exp":1800000060,"jti":"1"}"#,
    ),
];

const ISSUER: &str = "https://login.example";
const NOW: i64 = 1_800_000_000_000;
/// From RFC 8037, appendix A.1.
const PRIVATE_KEY: &str = "nWGxne_9WmC6hEr0kuwsxERJxWl7MmkZcDusAxyuf2A";
const PUBLIC_KEY: &str = "11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo";

static KEYS: LazyLock<SigningKeys> = LazyLock::new(|| {
    let jwk = json!({ "kty": "OKP", "crv": "Ed25519", "x": PUBLIC_KEY, "d": PRIVATE_KEY });
    SigningKeys::parse(&[jwk]).expect("the key is valid")
});
static CLIENTS: LazyLock<Clients> = LazyLock::new(|| {
    let config = Config::parse(CONFIG_SEED, Path::new("/")).expect("the seed is valid");
    parse_clients(&config).expect("the seed's clients are valid")
});

/// Takes `bytes` for a query, a form and a header. No redirect may leave the listed URIs.
pub fn parse_request(bytes: &[u8]) {
    let parameters = Parameters::parse(bytes);
    if let Ok((target, client)) = ResponseTarget::parse(&parameters, &CLIENTS) {
        let request = AuthorizationRequest::parse(&parameters, target.clone(), client, NOW);
        let login = Login { session_id: "session", subject: "user", time: NOW, factor: None };
        let result = request.map(|request| {
            let code = request.create_code(login, [0; 16], NOW);
            assert!(code.code_challenge.is_some() || (code.nonce.is_some() && !client.is_public()));
            if let Ok(scope) = code.check_redemption(&parameters, client, None, NOW) {
                assert!(!scope.format().contains("write"));
            }
            "code".to_owned()
        });
        check_redirect(&match target.build_response(ISSUER, result) {
            AuthorizationResponse::Redirect(location) => location,
            AuthorizationResponse::Form { action, .. } => action,
        });
    }
    find_return_url(&parameters, None, &CLIENTS).inspect(|url| check_redirect(url.as_str()));

    let text = String::from_utf8_lossy(bytes);
    for (header, form) in [(Some(&*text), &Parameters::parse(b"")), (None, &parameters)] {
        if let Ok((credentials, client)) = Credentials::parse(header, form, &CLIENTS) {
            let _ = credentials.verify(client, client.jwks.as_ref(), ISSUER, NOW);
        }
    }
    assert!(SealingKeys::new(&["key".to_owned()]).unseal::<u8>("purpose", &text).is_none());
    let return_path = ReturnPath::parse(&text);
    assert!(["/login/", "/account"].iter().any(|it| return_path.as_str().starts_with(it)));
    if let Ok(value) = HeaderValue::from_bytes(bytes) {
        let cookie = find_cookie(&HeaderMap::from_iter([(http::header::COOKIE, value)]), "name");
        assert!(cookie.is_none_or(|value| !value.contains([';', ' '])));
    }
}

/// Takes the lines of `bytes` for a JWT's header and claims. Only its true signature may be accepted.
pub fn parse_jwt(bytes: &[u8]) {
    let seed = decode_base64url(PRIVATE_KEY).expect("the key is valid");
    let pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("the key is valid");
    let parts: Vec<_> = bytes.splitn(2, |byte| *byte == b'\n').map(encode_base64url).collect();
    let signed_text = parts.join(".");
    for message in [&*signed_text, "another message"] {
        let jwt = format!("{signed_text}.{}", encode_base64url(pair.sign(message.as_bytes())));
        let context =
            ProofContext { method: "GET", url: "https://login.example/", access_token: None };
        // A proof brings its own key, and every signature is valid under some weak keys.
        let _ = verify_proof(&jwt, &context, NOW);
        let form = format!(
            "client_assertion_type=urn:ietf:params:oauth:client-assertion-type:jwt-bearer\
             &client_assertion={jwt}"
        );
        let parameters = Parameters::parse(form.as_bytes());
        let is_assertion = Credentials::parse(None, &parameters, &CLIENTS)
            .and_then(|(it, client)| it.verify(client, client.jwks.as_ref(), ISSUER, NOW))
            .is_ok();
        let is_hint = Hint::parse(&jwt, "keyed")
            .is_some_and(|hint| KEYS.list_public_keys().any(|key| hint.is_signed_by(key)));
        let is_access_token = TokenClaims::verify(&jwt, "keyed", &KEYS).is_some();
        assert!(!(is_hint && is_access_token));
        assert!(message == signed_text || !(is_assertion || is_hint || is_access_token));
    }
}

/// Takes `bytes` for `login.json`, and the key of its third client for a signing key.
pub fn parse_config(bytes: &[u8]) {
    let text = String::from_utf8_lossy(bytes);
    if let Ok(config) = Config::parse(&text, Path::new("/")) {
        let clients = parse_clients(&config);
        for url in clients.iter().flat_map(Clients::iter).filter_map(|it| it.find_entry_url()) {
            assert!(matches!(url.scheme(), "http" | "https"));
        }
    }
    if let Ok(document) = parse_json::<Value>(&text) {
        let mut jwk = document["clients"][2]["jwks"]["keys"][0].clone();
        jwk.as_object_mut().map(|members| members.insert("d".to_owned(), json!(PRIVATE_KEY)));
        let _ = SigningKeys::parse(&[jwk]);
    }
}

fn parse_clients(config: &Config) -> anyhow::Result<Clients> {
    Clients::parse(&config.clients, &KEYS, &Apis::parse(&config.apis, &KEYS)?.into())
}

fn check_redirect(location: &str) {
    assert!(HeaderValue::from_str(location).is_ok());
    let url = url::Url::parse(location).expect("a redirect is absolute");
    assert!(matches!(url.host_str(), Some("web.example" | "127.0.0.1")), "{location}");
    assert_eq!((url.username(), url.path()), ("", "/callback"));
}
