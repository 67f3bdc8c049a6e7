# JSON Web Signatures without a JOSE crate

## Problem

The login service signs ID tokens and logout tokens, and verifies hints, client assertions and DPoP proofs. The design named a JOSE crate for that.

## Options

`jsonwebtoken` 10.4 has an aws-lc backend, and was the plan. Reading its source showed four problems. It was not measured.

| Finding | Effect here |
|---|---|
| `Jwk::thumbprint` panics for `"kty":"OKP","crv":"P-256"`, and for the reverse. | A DPoP proof brings its own key, and a panic ends the process. |
| It parses the RSA key's DER for each signature. | Each login would repeat the key's checks and its Montgomery set-up. |
| It takes no private JWK. | `secrets.json` holds JWKs, so the service would convert them anyway. |
| It lacks the algorithm name `Ed25519`. | The Node.js server accepted that name in proofs and assertions. |

## Decision

`oidc/rules/jws.rs` and `keys.rs` split and join the compact form, and call aws-lc for everything else. They have no `none`, no key from a header except
DPoP's, and no `crit`. The key's type decides which algorithms it accepts. The fuzz target `oidc-jwt` covers the parser, and `openid-client` and `jose`
check the output in the end-to-end tests.
