use std::sync::LazyLock;

use aws_lc_rs::hmac;
use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use serde_json::{Value, json};

use super::authentication::Credentials;
use super::authorization::{AuthorizationRequest, AuthorizationResponse, Login, ResponseTarget};
use super::clients::Clients;
use super::dpop::{ProofContext, verify_proof};
use super::error::OAuthCode::{self, *};
use super::error::Result;
use super::jws::{Algorithm, Jwt, PublicKey};
use super::keys::{SigningKeys, generate_ecdsa_key, generate_signing_keys};
use super::logout::find_return_url;
use super::parameters::Parameters;
use super::scopes::Scopes;
use super::tokens::{AuthorizationCode, Hint};
use crate::secrets::{encode_base64url, hash_secret};

const ISSUER: &str = "https://login.example";
const NOW: i64 = 1_800_000_000_000;
const SECRET: &str = "a+b %20c";
/// From RFC 7636, appendix B.
const VERIFIER: &str = "code_verifier=dBjftJeZ4CVP-mB92K27uhbUJU1p1r_wW1gFWFOEjXk";
const CHALLENGE: &str =
    "code_challenge=E9Melhoa2OwvFrEMTJguCHaoeK1t8URWbuGJSstw-cM&code_challenge_method=S256";
const LOGIN: Login =
    Login { session_id: "session", subject: "user", time: NOW - 5000, factor: None };

static JWKS: LazyLock<Vec<Value>> = LazyLock::new(|| generate_signing_keys().unwrap());
static KEYS: LazyLock<SigningKeys> = LazyLock::new(|| SigningKeys::parse(&JWKS).unwrap());
static CLIENTS: LazyLock<Clients> = LazyLock::new(|| {
    let create_client = |id: &str, members: Value| {
        let client = json!({
            "client_id": id,
            "client_secret": SECRET,
            "grant_types": ["authorization_code", "refresh_token"],
            "redirect_uris": ["https://shop.example/callback?a=b"],
            "post_logout_redirect_uris": ["https://shop.example/"],
        });
        merge_members(client, members)
    };
    let method = "token_endpoint_auth_method";
    let native_uris = ["com.example.app:/callback", "http://127.0.0.1/callback"];
    let clients = [
        create_client("shop", json!({})),
        create_client("narrow", json!({ "scope": "openid", "response_modes": ["query"] })),
        create_client("expired", json!({ "client_secret_expires_at": NOW / 1000 })),
        create_client("bound", json!({ "dpop_bound_access_tokens": true })),
        create_client("hmac", json!({ method: "client_secret_jwt" })),
        create_client("keyed", json!({ method: "private_key_jwt", "jwks": KEYS.build_key_set() })),
        create_client(
            "app",
            json!({ method: "none", "application_type": "native", "redirect_uris": native_uris }),
        ),
    ];
    Clients::parse(&clients, &KEYS, &Default::default()).unwrap()
});

fn merge_members(mut object: Value, members: Value) -> Value {
    object.as_object_mut().unwrap().extend(members.as_object().unwrap().clone());
    object
}

fn get_error_code<T>(result: Result<T>) -> Option<OAuthCode> {
    result.err().map(|error| error.code)
}

fn parse_request(query: &str) -> Result<AuthorizationRequest> {
    let parameters = Parameters::parse(query.as_bytes());
    let (target, client) = ResponseTarget::parse(&parameters, &CLIENTS)?;
    AuthorizationRequest::parse(&parameters, target, client, NOW)
}

fn create_code(client_id: &str, query: &str) -> AuthorizationCode {
    let request = parse_request(&format!("client_id={client_id}&response_type=code&{query}"));
    request.unwrap().create_code(LOGIN, [7; 16], NOW)
}

fn sign_with_secret(header: Value, claims: &Value, secret: &str) -> String {
    let text = [header.to_string(), claims.to_string()].map(encode_base64url).join(".");
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes()), text.as_bytes());
    format!("{text}.{}", encode_base64url(tag))
}

fn authenticate(header: Option<&str>, form: &str) -> Result<String> {
    let parameters = Parameters::parse(form.as_bytes());
    let (credentials, client) = Credentials::parse(header, &parameters, &CLIENTS)?;
    credentials.verify(client, client.jwks.as_ref(), ISSUER, NOW).map(|_| client.id.clone())
}

#[test]
fn redirects_only_to_a_listed_uri() {
    for (client_id, uri, is_listed) in [
        ("shop", "https://shop.example/callback?a=b", true),
        ("shop", "", true),
        ("shop", "https://shop.example/callback", false),
        ("shop", "https://shop.example:444/callback?a=b", false),
        ("shop", "https://SHOP.example/callback?a=b", false),
        ("other", "https://shop.example/callback?a=b", false),
        ("app", "http://127.0.0.1:4000/callback", true),
        ("app", "http://127.0.0.1:4000/other", false),
        ("app", "http://user@127.0.0.1:4000/callback", false),
        ("app", "http://127.0.0.1.example/callback", false),
        ("app", "", false),
    ] {
        let query = format!("client_id={client_id}&redirect_uri={uri}");
        let result = ResponseTarget::parse(&Parameters::parse(query.as_bytes()), &CLIENTS);
        assert_eq!(result.is_ok(), is_listed, "{query}");
    }
}

#[test]
fn refuses_invalid_authorization_requests() {
    let valid = "client_id=shop&response_type=code&scope=openid";
    let app = "client_id=app&redirect_uri=com.example.app:/callback&response_type=code";
    let narrow = "client_id=narrow&response_type=code&nonce=n";
    for (query, expected) in [
        (format!("{valid}&{CHALLENGE}&unknown=1&unknown=2"), None),
        (format!("{valid}&nonce=n&prompt=select_account+consent"), None),
        (valid.to_owned(), Some(InvalidRequest)),
        (format!("{app}&scope=openid&nonce=n"), Some(InvalidRequest)),
        ("client_id=shop&response_type=code&scope=email&nonce=n".into(), Some(InvalidRequest)),
        (format!("{valid}&{}", CHALLENGE.replace("S256", "plain")), Some(InvalidRequest)),
        (format!("{valid}&nonce=n&state=a&state=b"), Some(InvalidRequest)),
        (format!("{valid}&nonce=n&prompt=none+login"), Some(InvalidRequest)),
        (format!("{valid}&nonce=n&max_age=-1"), Some(InvalidRequest)),
        (format!("{valid}&nonce=n&request=a"), Some(RequestNotSupported)),
        (format!("{valid}&nonce=n&request_uri=a"), Some(RequestUriNotSupported)),
        (format!("{valid}&nonce=n&response_mode=jwt"), Some(UnsupportedResponseMode)),
        ("client_id=shop&response_type=token".into(), Some(UnsupportedResponseType)),
        (format!("{narrow}&scope=openid+profile"), None),
        (format!("{narrow}&scope=openid+email"), Some(InvalidScope)),
        (format!("{narrow}&scope=profile"), Some(InvalidScope)),
        (format!("{narrow}&scope=openid&response_mode=fragment"), Some(InvalidRequest)),
    ] {
        assert_eq!(get_error_code(parse_request(&query)), expected, "{query}");
    }
}

#[test]
fn accepts_only_a_login_that_is_recent_enough() {
    for (parameter, is_accepted) in [
        ("", true),
        ("max_age=5", true),
        ("max_age=18446744073709551615", true),
        ("max_age=4", false),
        ("prompt=login&max_age=9", false),
        ("prompt=select_account", false),
    ] {
        let query = format!("client_id=shop&response_type=code&scope=openid&nonce=n&{parameter}");
        let request = parse_request(&query).unwrap();
        assert_eq!(request.accepts_login(LOGIN), is_accepted, "{parameter}");
        assert!(request.accepts_login(Login { time: NOW, ..LOGIN }));
        assert!(request.is_current(&CLIENTS, NOW + 3_599_999));
        assert!(!request.is_current(&CLIENTS, NOW + 3_600_000));
        assert!(
            !request.is_current(&Clients::parse(&[], &KEYS, &Default::default()).unwrap(), NOW)
        );
    }
}

#[test]
fn encodes_the_state_in_each_response_mode() {
    let fields = "code=c&state=%26%0D%0A%23&iss=https%3A%2F%2Flogin.example";
    for (mode, separator) in [("query", '&'), ("fragment", '#')] {
        let query = format!("client_id=shop&state=%26%0d%0a%23&response_mode={mode}");
        let parameters = Parameters::parse(query.as_bytes());
        let target = ResponseTarget::parse(&parameters, &CLIENTS).unwrap().0;
        let response = target.build_response(ISSUER, Ok("c".to_owned()));
        let expected = format!("https://shop.example/callback?a=b{separator}{fields}");
        assert!(matches!(&response, AuthorizationResponse::Redirect(url) if *url == expected));
    }
}

#[test]
fn redeems_a_code_only_for_its_holder() {
    let with_challenge = format!("scope=openid&{CHALLENGE}");
    let (with_nonce, with_key) = ("scope=openid&nonce=n", "scope=openid&nonce=n&dpop_jkt=key");
    for (owner, query, client_id, form, thumbprint, delay_ms, is_valid) in [
        ("shop", &*with_challenge, "shop", VERIFIER, None, 59_999, true),
        ("shop", &with_challenge, "shop", VERIFIER, None, 60_000, false),
        ("shop", &with_challenge, "narrow", VERIFIER, None, 0, false),
        ("shop", &with_challenge, "shop", "", None, 0, false),
        ("shop", &with_challenge, "shop", &VERIFIER.replace("dB", "dC"), None, 0, false),
        ("shop", with_nonce, "shop", "", None, 0, true),
        ("shop", with_nonce, "shop", VERIFIER, None, 0, false),
        ("shop", with_nonce, "shop", "redirect_uri=https://shop.example/", None, 0, false),
        ("shop", with_key, "shop", "", Some("key"), 0, true),
        ("shop", with_key, "shop", "", Some("other"), 0, false),
        ("shop", with_key, "shop", "", None, 0, false),
        ("bound", with_nonce, "bound", "", Some("key"), 0, true),
        ("bound", with_nonce, "bound", "", None, 0, false),
    ] {
        let (parameters, client) = (Parameters::parse(form.as_bytes()), CLIENTS.find(client_id));
        let code = create_code(owner, query);
        let result =
            code.check_redemption(&parameters, client.unwrap(), thumbprint, NOW + delay_ms);
        let expected = (!is_valid).then_some(InvalidGrant);
        assert_eq!(get_error_code(result), expected, "{query} {client_id} {form} {thumbprint:?}");
    }
}

#[test]
fn binds_or_rotates_each_public_refresh_token() {
    let query = format!("scope=openid+offline_access&{CHALLENGE}");
    let (shop, app) = (CLIENTS.find("shop").unwrap(), CLIENTS.find("app").unwrap());
    assert!(create_code("shop", &query).grant.create_refresh_token(shop, None, 1).is_none());
    for (client, uri, thumbprint, is_rotating, needs_proof) in [
        (shop, "", None, false, false),
        (shop, "", Some("key"), false, false),
        (app, "com.example.app:/callback", None, true, false),
        (app, "com.example.app:/callback", Some("key"), false, true),
    ] {
        let code = create_code(&client.id, &format!("{query}&prompt=consent&redirect_uri={uri}"));
        let token = code.grant.create_refresh_token(client, thumbprint, 1).unwrap();
        assert_eq!(token.is_rotating(client), is_rotating);
        let refresh = |form: &str, thumbprint| {
            token.check_refresh(&Parameters::parse(form.as_bytes()), client, thumbprint)
        };
        assert_eq!(refresh("", None).is_err(), needs_proof);
        assert_eq!(refresh("scope=openid", thumbprint).unwrap().scopes, Scopes::OPENID);
        assert_eq!(get_error_code(refresh("scope=email", thumbprint)), Some(InvalidScope));
    }
}

#[test]
fn the_id_of_a_grant_is_not_its_secret() {
    let mut grant = create_code("shop", "scope=openid&nonce=n").grant;
    let id = grant.derive_id();
    grant.secret.clone_from(&id);
    assert_ne!(grant.derive_id(), id);
}

#[test]
fn authenticates_a_client_by_its_secret() {
    let encode = |text: &str| Some(format!("basic {}", BASE64_STANDARD.encode(text)));
    let posted_secret = "client_secret=a%2Bb+%2520c";
    for (header, form, expected) in [
        (encode("shop:a%2Bb+%2520c"), String::new(), None),
        (encode(&format!("shop:{SECRET}")), "client_id=shop".into(), None),
        (None, format!("client_id=shop&{posted_secret}"), None),
        (None, "client_id=app".into(), None),
        (None, "client_id=shop".into(), Some(InvalidClient)),
        (encode("shop:"), String::new(), Some(InvalidClient)),
        (encode("shop:a"), String::new(), Some(InvalidClient)),
        (encode(&format!("shop:{SECRET}")), "client_id=app".into(), Some(InvalidClient)),
        (encode(&format!("shop:{SECRET}")), posted_secret.into(), Some(InvalidRequest)),
        (None, format!("client_id=expired&{posted_secret}"), Some(InvalidClient)),
        (None, format!("client_id=hmac&{posted_secret}"), Some(InvalidClient)),
        (None, format!("client_id=keyed&{posted_secret}"), Some(InvalidClient)),
    ] {
        let result = authenticate(header.as_deref(), &form);
        assert_eq!(get_error_code(result), expected, "{header:?} {form}");
    }
}

#[test]
fn authenticates_a_client_by_its_assertion() {
    let create_claims = |id: &str, changes: Value| {
        let claims = json!({ "iss": id, "sub": id, "aud": ISSUER, "exp": NOW / 1000, "jti": "1" });
        merge_members(claims, changes)
    };
    let is_accepted = |jwt: String| {
        let kind = "urn:ietf:params:oauth:client-assertion-type:jwt-bearer";
        authenticate(None, &format!("client_assertion_type={kind}&client_assertion={jwt}")).is_ok()
    };
    let header = json!({ "alg": "HS256" });
    for (changes, is_valid) in [
        (json!({}), true),
        (json!({ "aud": ["other", format!("{ISSUER}/oidc/token")] }), true),
        (json!({ "aud": format!("{ISSUER}.other") }), false),
        (json!({ "iss": "shop" }), false),
        (json!({ "exp": NOW / 1000 - 15 }), false),
        (json!({ "exp": 1e300 }), false),
        (json!({ "nbf": NOW / 1000 + 16 }), false),
        (json!({ "jti": null }), false),
    ] {
        let claims = create_claims("hmac", changes.clone());
        assert_eq!(is_accepted(sign_with_secret(header.clone(), &claims, SECRET)), is_valid);
        for algorithm in [Algorithm::Rs256, Algorithm::Ps256, Algorithm::Es256] {
            let jwt = KEYS.sign(algorithm, "JWT", &create_claims("keyed", changes.clone()));
            assert_eq!(is_accepted(jwt.unwrap()), is_valid, "{changes}");
        }
    }
    let other_keys = SigningKeys::parse(&[generate_ecdsa_key().unwrap()]).unwrap();
    let [hmac, keyed, shop] = ["hmac", "keyed", "shop"].map(|id| create_claims(id, json!({})));
    for jwt in [
        sign_with_secret(header.clone(), &hmac, "other"),
        sign_with_secret(header.clone(), &keyed, SECRET),
        sign_with_secret(header, &shop, SECRET),
        sign_with_secret(json!({ "alg": "none" }), &hmac, SECRET),
        sign_with_secret(json!({ "alg": "HS256", "crit": ["b64"] }), &hmac, SECRET),
        KEYS.sign(Algorithm::Es256, "JWT", &hmac).unwrap(),
        other_keys.sign(Algorithm::Es256, "JWT", &keyed).unwrap(),
    ] {
        assert!(!is_accepted(jwt.clone()), "{jwt}");
    }
}

#[test]
fn accepts_only_a_proof_of_this_request() {
    let pair = aws_lc_rs::signature::Ed25519KeyPair::from_seed_unchecked(&[1; 32]).unwrap();
    let public_key = encode_base64url(aws_lc_rs::signature::KeyPair::public_key(&pair));
    let jwk = json!({ "kty": "OKP", "crv": "Ed25519", "x": public_key });
    let (url, none) = (format!("{ISSUER}/oidc/userinfo"), json!({}));
    let change_key = |members| json!({ "jwk": merge_members(jwk.clone(), members) });
    for (header_changes, claim_changes, is_valid) in [
        (none.clone(), json!({ "htu": format!("{url}?a#b"), "iat": NOW / 1000 - 300 }), true),
        (json!({ "alg": "EdDSA" }), none.clone(), true),
        (json!({ "alg": "ES256" }), none.clone(), false),
        (json!({ "typ": "JWT" }), none.clone(), false),
        (change_key(json!({ "d": "AA" })), none.clone(), false),
        (change_key(json!({ "x": encode_base64url([9; 32]) })), none.clone(), false),
        (change_key(json!({ "crv": "P-256" })), none.clone(), false),
        (none.clone(), json!({ "htm": "POST" }), false),
        (none.clone(), json!({ "htu": format!("{ISSUER}/oidc/token") }), false),
        (none.clone(), json!({ "iat": NOW / 1000 + 301 }), false),
        (none.clone(), json!({ "ath": null }), false),
    ] {
        let header = json!({ "alg": "Ed25519", "typ": "dpop+jwt", "jwk": jwk });
        let claims = json!({
            "jti": "1", "htm": "GET", "htu": url, "iat": NOW / 1000, "ath": hash_secret("token"),
        });
        let parts = [merge_members(header, header_changes), merge_members(claims, claim_changes)];
        let text = parts.each_ref().map(|part| encode_base64url(part.to_string())).join(".");
        let proof = format!("{text}.{}", encode_base64url(pair.sign(text.as_bytes())));
        let context = ProofContext { method: "GET", url: &url, access_token: Some("token") };
        assert_eq!(verify_proof(&proof, &context, NOW).is_ok(), is_valid, "{parts:?}");
    }
}

#[test]
fn signs_and_computes_thumbprints_as_rfc_8037_does() {
    let jwk = json!({
        "kty": "OKP",
        "crv": "Ed25519",
        "d": "nWGxne_9WmC6hEr0kuwsxERJxWl7MmkZcDusAxyuf2A",
        "x": "11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo",
    });
    let public_key: PublicKey = serde_json::from_value(jwk.clone()).unwrap();
    let text = SigningKeys::parse(&[jwk]).unwrap().sign(Algorithm::EdDsa, "JWT", &json!({}));
    let text = text.unwrap();
    let jwt = Jwt::<Value>::parse(&text).unwrap();
    assert!(jwt.is_signed_by(&public_key));
    assert_eq!(jwt.header.kid.unwrap(), "kPrK_qmxVWaYVA9wwBF6Iuo3vVzz7TxHCTwXBygrS4k");
}

#[test]
fn publishes_no_private_member_and_names_an_invalid_key() {
    for jwk in KEYS.build_key_set()["keys"].as_array().unwrap() {
        let mut names = jwk.as_object().unwrap().keys().map(String::as_str);
        assert!(names.all(|it| ["kty", "kid", "use", "n", "e", "crv", "x", "y"].contains(&it)));
    }
    for (changes, expected) in [
        (json!({ "d": null }), "signingKeys[0]: expected a private key with d in base64url"),
        (json!({ "p": JWKS[0]["dq"] }), "signingKeys[0]: expected an RSA key of 2,048"),
        (json!({ "alg": "ES256" }), "with an alg that fits it"),
    ] {
        let error = SigningKeys::parse(&[merge_members(JWKS[0].clone(), changes)]).err().unwrap();
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    }
}

#[test]
fn names_the_cause_of_an_invalid_client() {
    let client =
        json!({ "client_id": "a", "client_secret": "s", "redirect_uris": ["https://a.example/"] });
    let describe_error = |entries: &[Value]| {
        format!("{:#}", Clients::parse(entries, &KEYS, &Default::default()).err().unwrap())
    };
    let repeated = [client.clone(), client.clone()];
    assert_eq!(describe_error(&repeated), "clients: two clients have the client_id a");
    for (changes, expected) in [
        (json!({ "client_secret": null }), "client_secret is missing"),
        (json!({ "redirect_uris": [] }), "redirect_uris: expected"),
        (json!({ "redirect_uris": ["/callback"] }), "redirect_uris[0]: expected an absolute"),
        (json!({ "redirect_uris": ["https://a.example/#a"] }), "redirect_uris[0]"),
        (
            json!({ "redirect_uris": ["javascript:a"], "application_type": "native" }),
            "redirect_uris",
        ),
        (json!({ "client_uri": "javascript:a" }), "client_uri"),
        (json!({ "grant_types": ["implicit"] }), "grant_types[0]"),
        (json!({ "id_token_signed_response_alg": "EdDSA" }), "id_token_signed_response_alg"),
        (json!({ "token_endpoint_auth_method": "private_key_jwt" }), "private_key_jwt needs"),
        (json!({ "subject_type": "pairwise" }), "subject_type"),
    ] {
        let message = describe_error(&[merge_members(client.clone(), changes)]);
        assert!(message.starts_with(&format!("the client a is invalid: {expected}")), "{message}");
    }
}

#[test]
fn returns_from_a_logout_only_with_a_valid_hint_or_none() {
    let sign = |claims| KEYS.sign(Algorithm::Es256, "JWT", &claims).unwrap();
    let claims = json!({ "iss": ISSUER, "aud": "shop", "sub": "user" });
    for changes in [json!({ "iss": "https://other.example" }), json!({ "events": {} })] {
        assert!(Hint::parse(&sign(merge_members(claims.clone(), changes)), ISSUER).is_none());
    }
    let hint = Hint::parse(&sign(claims), ISSUER).unwrap().claims;
    for (query, hint, has_return) in [
        ("client_id=shop", None, true),
        ("id_token_hint=a", Some(&hint), true),
        ("id_token_hint=a&client_id=shop", None, false),
        ("id_token_hint=a&id_token_hint=b&client_id=shop", None, false),
        ("id_token_hint=a&client_id=narrow", Some(&hint), false),
        ("", None, false),
    ] {
        let query = format!("{query}&post_logout_redirect_uri=https://shop.example/&state=a+b");
        let url = find_return_url(&Parameters::parse(query.as_bytes()), hint, &CLIENTS);
        let expected = has_return.then_some("https://shop.example/?state=a+b");
        assert_eq!(url.as_ref().map(url::Url::as_str), expected, "{query}");
    }
}
