//! A credential for a guessed password, and the arithmetic that makes a client interpolate its key.

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use splitpass_client_core::{Password, Platform, PlatformRng, Username};
use splitpass_crypto::{Dealer, NewCredential, OpaqueRecord, OprfOutput, Share, stretch};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::message::{Request, Response, StartRequest};

use super::{Behavior, Coalition};
use crate::guesser::Guesser;

pub(super) struct Forgery {
    pub oprf_output: OprfOutput,
    credential: NewCredential,
}

impl Forgery {
    /// Deals for the first guess in `behaviors`, or for an unrelated account.
    pub(super) fn deal<'a>(
        cluster: &Cluster,
        mut behaviors: impl Iterator<Item = &'a Behavior>,
        platform: &dyn Platform,
    ) -> Self {
        let guess = behaviors.find_map(|behavior| match behavior {
            Behavior::ForgedEnvelope { username, password } => Some((&username[..], &password[..])),
            _ => None,
        });
        let (username, password) = guess.unwrap_or(("unused", "unused"));
        let username = Username::parse(username).expect("the username is valid");
        let password = Password::parse(password).expect("the password is valid");
        let oprf_input = password.build_oprf_input(cluster.get_id(), &username);
        let dealer = Dealer::new(&oprf_input, &mut PlatformRng(platform)).expect("a short input");
        let settings = cluster.get_settings();
        let profile = &settings.argon2_profiles[usize::from(settings.current_argon2_profile)];
        let stretched = stretch(dealer.get_oprf_output(), profile).expect("the profile is valid");
        let credential = dealer.finish(&stretched, &cluster.get_id().0);
        Self { oprf_output: dealer.get_oprf_output().clone(), credential }
    }

    /// Returns the forged share of `operator` and the forged record. The share of zero is left out,
    /// so evaluations do not depend on the context.
    pub(super) fn get_credential(&self, operator: OperatorIndex) -> (Share, OpaqueRecord) {
        let mut bytes = self.credential.shares[operator.to_offset()].to_bytes();
        bytes[32..].fill(0);
        (Share::from_bytes(&bytes).expect("zero is canonical"), self.credential.record)
    }
}

impl Coalition {
    /// Returns the member that replays its starts for [`Behavior::ForgedEnvelope`], and their receiver.
    pub fn find_replay_route(&self) -> Option<(OperatorIndex, OperatorIndex)> {
        let (first, behavior) = self.behaviors.first_key_value()?;
        let honest = first.iter_peers().find(|operator| !self.keys.contains_key(operator))?;
        (self.keys.len() > 1 && matches!(behavior, Behavior::ForgedEnvelope { .. }))
            .then_some((*first, honest))
    }

    /// If `member` is the first of two members, replays `request` to the first honest operator and
    /// adds to `element` what turns that operator's evaluation into the forged one.
    pub(super) async fn cancel_honest_evaluation(
        &self,
        member: OperatorIndex,
        request: &StartRequest,
        element: &mut [u8; 32],
    ) -> Option<()> {
        let (first, honest) = self.find_replay_route().filter(|route| route.0 == member)?;
        let second = *self.keys.keys().nth(1)?;
        let guesser = Guesser::new(self.cluster.clone(), self.driver.clone());
        let replay = Request::Start(request.clone());
        let Ok(Response::Start(response)) = guesser.send_request(honest, &replay).await else {
            return None;
        };
        let credential = self.forgery.get_credential(honest);
        let forged =
            self.evaluate(member, request, response.epochs, credential, Vec::new()).ok()?;
        let difference =
            parse_element(&forged.ke2.0)? - parse_element(&response.evaluation?.ke2.0)?;
        let factor = compute_coefficient(honest, [first, second])
            * compute_coefficient(first, [second, honest]).invert();
        *element = (parse_element(element)? + factor * difference).compress().0;
        Some(())
    }
}

fn parse_element(bytes: &[u8]) -> Option<RistrettoPoint> {
    CompressedRistretto(*bytes.first_chunk()?).decompress()
}

/// Returns the Lagrange coefficient of `operator` at zero.
fn compute_coefficient(operator: OperatorIndex, others: [OperatorIndex; 2]) -> Scalar {
    let own = Scalar::from(operator.get());
    others.map(|other| Scalar::from(other.get())).iter().map(|x| x * (x - own).invert()).product()
}
