//! An administrator's command on a machine that stalls during its TLS handshakes.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use splitpass_testkit::TestCluster;

use crate::operations::administer;

/// Longer than a node waits for a handshake.
const STALL_DURATION: Duration = Duration::from_millis(3300);
/// The preamble of the bulk lane of operator 1, which its administrator uses.
const ADMIN_PREAMBLE: [u8; 3] = [1, 1, 1];

fn forward_connection(
    mut caller: TcpStream,
    address: SocketAddr,
    should_stall: impl FnOnce() -> bool,
) -> io::Result<()> {
    let (mut node, mut preamble) = (TcpStream::connect(address)?, [0; 3]);
    caller.read_exact(&mut preamble)?;
    node.write_all(&preamble)?;
    if preamble == ADMIN_PREAMBLE && should_stall() {
        std::thread::sleep(STALL_DURATION);
    }
    let (mut node_reader, mut caller_writer) = (node.try_clone()?, caller.try_clone()?);
    std::thread::spawn(move || {
        io::copy(&mut node_reader, &mut caller_writer).ok();
        caller_writer.shutdown(Shutdown::Both)
    });
    io::copy(&mut caller, &mut node)?;
    node.shutdown(Shutdown::Both)
}

#[test]
fn rotate_prepare_outlasts_a_stall_in_any_of_its_handshakes() {
    let run_with_stall = |stalled_index: usize| {
        let cluster = TestCluster::create(Default::default());
        let listener = TcpListener::bind(cluster.read_config(1, 1).listen.peer).unwrap();
        let address: SocketAddr = cluster.reserve_address().parse().unwrap();
        cluster.edit_config(1, 1, |config| config.listen.peer = address);
        let (has_stalled, count) =
            (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
        let flag = Arc::clone(&has_stalled);
        std::thread::spawn(move || {
            for caller in listener.incoming().flatten() {
                let (flag, count) = (Arc::clone(&flag), Arc::clone(&count));
                let should_stall =
                    move || count.fetch_add(1, SeqCst) == stalled_index && !flag.swap(true, SeqCst);
                std::thread::spawn(move || forward_connection(caller, address, should_stall));
            }
        });
        cluster.start_operators(&[1, 2, 3, 4, 5]);
        let output = administer(&cluster, 1, &["rotate", "prepare"]);
        assert!(output.contains("Announced key epoch 1"), "{output}");
        assert!(has_stalled.load(SeqCst), "handshake {stalled_index} did not occur");
    };
    std::thread::scope(|scope| {
        (0..3).for_each(|index| drop(scope.spawn(move || run_with_stall(index))));
    });
}
