# shellcheck shell=bash
# Runs commands concurrently, each with its output in target/jobs/NAME.log. A job prints only its result
# and its test counts. If any has failed, the script fails, and its output ends with their logs' tails.

shopt -s extglob
declare -a job_names=() job_ids=() failed_job_names=()
trap exit_with_report EXIT

# Usage: start_job NAME COMMAND...
start_job() {
    mkdir -p target/jobs
    echo "[$SECONDS s] $1 started"
    # The job gets a process group, so that an interrupted script can end all of its processes.
    set -m
    (
        set +m
        TIMEFORMAT="$1 took %0R s, with %0U s of user and %0S s of system CPU time"
        time "${@:2}"
    ) </dev/null >"target/jobs/$1.log" 2>&1 &
    set +m
    job_ids[${#job_names[@]}]=$!
    job_names+=("$1")
}

# Usage: wait_for_jobs [PATTERN]
# Waits for the jobs whose names match the extended glob PATTERN, and records the failures.
wait_for_jobs() {
    local index name result
    for index in "${!job_ids[@]}"; do
        name=${job_names[index]} result=passed
        # shellcheck disable=SC2053 # The argument is a pattern.
        [[ $name == ${1:-*} ]] || continue
        wait "${job_ids[index]}" || { result=FAILED && failed_job_names+=("$name"); }
        unset "job_ids[index]"
        echo "[$SECONDS s] $name $result"
        grep -aE "^ *Summary \[|^ℹ (tests|pass|fail|skipped) |^Ran [0-9]+ tests|^SKIPPED|^$name took " \
            "target/jobs/$name.log" || true
    done
}

# Usage: queue_job NAME COMMAND...
# Starts a job that depends on real time, as soon as it can have eight cores to itself or is the only job.
queue_job() {
    local core_count job_count
    core_count=$(getconf _NPROCESSORS_ONLN)
    while job_count=$(jobs -rp | wc -l) && ((job_count > 0 && 8 * (job_count + 1) > core_count)); do sleep 1; done
    start_job "$@"
}

# Usage: print_log_tail NAME LINE_COUNT
# Omits blank lines, Cargo's progress, and the stack frames that have no source line of this repository.
print_log_tail() {
    echo "==> The end of target/jobs/$1.log"
    grep -avE '^\s*$|^ +(Checking|Compiling) |^ +[0-9]+: |^ +at .*(/rustc/|/\.cargo/|node:|node_modules/)' "target/jobs/$1.log" |
        tail -n "$2" | cut -c 1-500
}

exit_with_report() {
    local status=$? name
    set +eu
    kill -- "${job_ids[@]/#/-}" 2>/dev/null
    [[ ${#failed_job_names[@]} -gt 0 ]] || exit $status
    # A CI system may keep only the last 200 lines.
    for name in "${failed_job_names[@]}"; do print_log_tail "$name" $((150 / ${#failed_job_names[@]})); done
    echo "==> Failures"
    for name in "${failed_job_names[@]}"; do
        echo "error: the job $name failed"
        grep -aE '^ *(FAIL|TIMEOUT|SIG[A-Z]+) \[|^ *✖ .*ms\)$|^(FAIL|ERROR): ' "target/jobs/$name.log" |
            sed 's/^ */    /' | sort -u | head -n 10
    done
    exit 1
}
