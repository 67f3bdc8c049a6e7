//! Registration, login, change, reset and deletion through the client.

use splitpass_client_core::{ClientError, SessionRequest};
use splitpass_sim::{NodeName, Simulation};

#[test]
fn account_lifecycle_completes_with_zero_one_or_two_operators_paused() {
    for paused_count in 0..=2 {
        let simulation = Simulation::new(paused_count.into());
        let (client, request) = (simulation.create_client(), SessionRequest::default());
        (1..=paused_count).for_each(|operator| simulation.pause(NodeName::new(operator, 1)));
        let log_in = |password| client.login("alice", password, &request, Default::default());
        simulation.block_on(async {
            let receipt = client.register("alice", "first", Default::default()).await.unwrap();
            let result = client.register("alice", "other", Default::default()).await;
            assert_eq!(result, Err(ClientError::UsernameTaken));
            let first = log_in("first").await.unwrap().certified;
            assert_eq!(client.check_session(&first).await, Ok(true));

            client.change_password("alice", "first", "second", Default::default()).await.unwrap();
            assert_eq!(log_in("first").await.unwrap_err(), ClientError::InvalidCredentials);
            assert_eq!(client.check_session(&first).await, Ok(false));
            log_in("second").await.unwrap();

            let code = receipt.recovery_code.unwrap();
            let receipt = client.reset("alice", &code, "third", Default::default()).await.unwrap();
            assert_eq!(receipt.version, 3);
            let result = client.reset("alice", &code, "fourth", Default::default()).await;
            assert_eq!(result, Err(ClientError::InvalidCredentials));

            client.delete("alice", "third", Default::default()).await.unwrap();
            assert_eq!(log_in("third").await.unwrap_err(), ClientError::InvalidCredentials);
            client.register("alice", "first", Default::default()).await.unwrap();
            let second = log_in("first").await.unwrap().certified;
            assert_ne!(first.statement.subject, second.statement.subject);
            assert_eq!(client.check_session(&first).await, Ok(false));
        });
    }
}
