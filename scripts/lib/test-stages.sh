# shellcheck shell=bash
# The stages of scripts/test and .ci/run. Source it in the repository's root.
# Tests that depend on real time run last, because compilers
# delay a process by seconds, both on the cores and in fsync: see journal/continuous-integration.md.
source apps/login/scripts/tools.sh
source scripts/lib/jobs.sh

target_directory=${CARGO_TARGET_DIR:-$PWD/target}
virtual_time_filter='package(/^splitpass-(sim|model|history|fuzz|crypto|protocol|client-core)$/)'
chaos_filter='test(a_short_run_under_random_faults)'

# Exits if a build fails.
build_tests() {
    command -v cargo-nextest >/dev/null || require_crate cargo-nextest 0.9.143
    require_proxies
    # The login service's Rust tests look for it when they are compiled.
    require_postgresql
    start_job install nice sdk/scripts/test-install --build-only
    start_job build-tests cargo nextest run --workspace --no-run
    start_job build-sdk sdk/scripts/build
    start_job build-login-tools apps/login/scripts/install-tools
    start_job simulator run_simulator
    wait_for_jobs 'build-*'
    [[ ${#failed_job_names[@]} -eq 0 ]] || exit 1
    start_job build-login apps/login/scripts/build --no-dependencies
}

# About four minutes of random fault scenarios, whatever the number of cores.
run_simulator() {
    cargo build --profile simulation --package splitpass-sim --features sweep
    # The lowest priority, so that it uses the cores that the builds' serial steps leave idle, and delays none.
    local simulator=(nice -n 19 "$target_directory/simulation/splitpass-sim")
    "${simulator[@]}" --count $((200 * $(getconf _NPROCESSORS_ONLN)))
    "${simulator[@]}" --account-keys --count $((20 * $(getconf _NPROCESSORS_ONLN)))
}

start_virtual_time_tests() {
    start_job rust-virtual-time run_rust_tests "$virtual_time_filter"
    start_job rust-skipped report_skipped_tests
    start_job rust-documentation cargo test --workspace --doc
}

# First waits for all other jobs but the simulator, which writes no file and yields its cores.
# The longest suites start first.
start_real_time_tests() {
    wait_for_jobs '!(simulator)'
    # Writing back the compilers' output would delay the nodes' fsync.
    sync
    queue_job login apps/login/scripts/test --no-build
    queue_job sdk sdk/scripts/test --no-build
    queue_job rust-real-time run_rust_tests "not $virtual_time_filter and not $chaos_filter"
    # That job starts a cluster for each core, and would starve the nodes of the next jobs.
    wait_for_jobs rust-real-time
    queue_job installed-demo sdk/scripts/test-install --no-build
}

# It checks latencies, so it does not share the cores with the simulator.
start_chaos_test() {
    wait_for_jobs simulator
    queue_job chaos run_rust_tests "$chaos_filter"
}

# Usage: run_rust_tests FILTERSET
run_rust_tests() {
    local state_directory status=0
    state_directory=$(mktemp -d)
    XDG_STATE_HOME=$state_directory \
        cargo nextest run --workspace --no-fail-fast --failure-output final --filterset "$1" || status=$?
    if ! rmdir "$state_directory"; then
        echo "ERROR: a test wrote to the user's state directory; see $state_directory"
        status=1
    fi
    return $status
}

# Names the Rust tests that this machine cannot run. With REQUIRE_ALL_TESTS set, only those of a
# back end that the processor lacks may be skipped.
report_skipped_tests() {
    local names
    names=$(cargo nextest list --workspace --run-ignored only --message-format oneline)
    [[ -n $names ]] || return 0
    echo "SKIPPED: ${names//$'\n'/$'\n'SKIPPED: }"
    [[ -z ${REQUIRE_ALL_TESTS:-} ]] || ! grep -qvE '^splitpass-crypto +backend::' <<<"$names"
}
