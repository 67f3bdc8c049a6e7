# shellcheck shell=bash
# Runs five pinned nodes and their load generators on one machine. Source it in the repository's root.
# All files are in a new directory under TMPDIR, which is deleted on exit.

PATH=${CARGO_TARGET_DIR:-$PWD/target}/release:$PATH
directory=$(mktemp --directory)
trap clean_up EXIT
export SPLITPASS_CLUSTER=$directory/cluster/cluster.json
# Failing logins last for their whole timeout, and one process may open only so many sockets.
shard_count=54
base_port=21000
start_delay_s=10
# The program of the nodes.
node_program=splitpass

clean_up() {
    local signal
    # A stopped process handles SIGTERM only after SIGCONT.
    for signal in TERM CONT; do
        jobs -p | xargs --no-run-if-empty kill -s $signal 2>/dev/null || true
    done
    wait
    rm -rf "$directory"
}

# Usage: wait_until_ready PORT
wait_until_ready() {
    curl --silent --fail --retry 20 --retry-all-errors --retry-delay 1 --output /dev/null "127.0.0.1:$1/readyz"
}

# Usage: start_cluster FIRST_CORE CORES_PER_NODE ACCOUNT_COUNT. Sets node_process_ids and metrics_ports.
start_cluster() {
    local operator config port
    "$node_program" dev --dir "$directory/cluster" --init-only --argon2 minimal --base-port "$base_port" >/dev/null
    for operator in 1 2 3 4 5; do
        config=$directory/cluster/operator-$operator/node-1/node.toml
        sed -i "s/^worker_threads.*/worker_threads = $2/" "$config"
        metrics_ports+=($((base_port + 3 * operator - 1)))
        taskset -c $(($1 + (operator - 1) * $2))-$(($1 + operator * $2 - 1)) \
            "$node_program" serve --config "$config" &>"$directory/node-$operator.log" &
        node_process_ids+=($!)
    done
    for port in "${metrics_ports[@]}"; do
        wait_until_ready "$port"
    done
    splitpass-bench preload --accounts "$3" --seed 1 --bulk &>"$directory/preload.log"
}

# Usage: start_generators CORE_LIST OPTION... They run workload.toml on those cores, from the Unix time
# start_time, which this function sets.
start_generators() {
    local shard
    start_time=$(($(date +%s) + start_delay_s))
    generator_process_ids=()
    for ((shard = 0; shard < shard_count; shard++)); do
        taskset -c "$1" splitpass-bench load --workload "$directory/workload.toml" "${@:2}" \
            --threads 1 --shard $shard/$shard_count --start-at $start_time \
            --output "$directory/$shard.json.gz" &>"$directory/$shard.log" &
        generator_process_ids+=($!)
    done
}

# Waits for the generators, and prints their summary as JSON.
merge_results() {
    wait "${generator_process_ids[@]}" || tail "$directory/$((shard_count - 1)).log" >&2
    splitpass-bench merge "$directory"/*.json.gz
}

# Usage: print_summary NAME FLOOD_SECONDS, with the output of merge_results as input.
print_summary() {
    jq --raw-output --arg name "$1" --argjson seconds "$2" '
        def format_ms: if . then . * 10 | round / 10 else "infinite" end;
        def format_latencies: "\(.scheduled_count - .ok_count) of \(.scheduled_count) failed, p50 \(.p50_ms | format_ms)"
            + ", p99 \(.p99_ms | format_ms), worst 5 s \(.worst_interval_p99_ms | format_ms) at \(.worst_interval_start_s) s";
        "\($name): \(.wrong_result_count) wrong, \(.violation_count) violations, generator lag p99"
            + " \(.scheduling_lag.p99_ms | format_ms), in the worst 5 s \(.scheduling_lag.worst_interval_p99_ms | format_ms)"
            + ", \([.operations[].results.dropped] | add // 0) dropped",
        (.steps[] | "  \(.login_rate | round)/s, \(.goodput_per_s | round)/s ok: \(format_latencies)"),
        "  all steps: \(format_latencies)",
        (.without_lagging | "  \(.generator_count) generators with a lag within \(.max_lag_ms) ms: \(format_latencies)"),
        (.operations.typo // empty | "  typos: \(format_latencies)"),
        (.operations.session_check // empty | "  session checks: \(format_latencies)"),
        (.operations.change // empty | "  changes: \(format_latencies)"),
        (.operations.stuffing // empty | "  stuffing: \((.results.evaluated // 0) / $seconds | round)/s evaluated"),
        (.operations.returning_login // empty | "  returning: \(format_latencies)")'
}
