# shellcheck shell=bash
# Runs commands concurrently. Each one's output is printed in one piece, from target/jobs/NAME.log.

job_names=()
job_ids=()

# Usage: start_job NAME COMMAND...
start_job() {
    mkdir -p target/jobs
    # The job gets a process group, so that an interrupted script can end all of its processes.
    set -m
    (
        set +m
        TIMEFORMAT="$1 took %0R s, with %0U s of user and %0S s of system CPU time"
        time "${@:2}"
    ) </dev/null >"target/jobs/$1.log" 2>&1 &
    set +m
    job_names+=("$1")
    job_ids+=($!)
    trap 'kill -- "${job_ids[@]/#/-}" 2>/dev/null || true' EXIT
}

# Waits for all jobs and prints their output. Fails if any has failed.
wait_for_jobs() {
    local index failed_names=
    for index in "${!job_ids[@]}"; do
        echo "==> ${job_names[index]} (target/jobs/${job_names[index]}.log)"
        wait "${job_ids[index]}" || failed_names+=" ${job_names[index]}"
        cat "target/jobs/${job_names[index]}.log"
    done
    trap - EXIT
    job_names=()
    job_ids=()
    [[ -z "$failed_names" ]] || { echo "error: these jobs failed:$failed_names" >&2; return 1; }
}
