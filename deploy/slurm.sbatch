#!/bin/bash
# Usage, in a directory on a shared file system:
#   sbatch deploy/slurm.sbatch train.py:train --workers 4 [--create] [OPTIONS] [-- ARGS]
# Pass --create for a new job. Nodes beyond --workers are spares. See docs/schedulers.md.
#SBATCH --job-name=stepmark
#SBATCH --nodes=5
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
# Slurm sends it to every process, and the job's own programs ignore SIGURG.
#SBATCH --signal=URG@120
set -eu

# The job inherits the environment, so these variables are prefixed and not exported.
stepmark_run_directory="runs/$SLURM_JOB_NAME"
export STEPMARK_TOKEN_FILE="$stepmark_run_directory/token"
stepmark_result_file="$stepmark_run_directory/exit-code-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}"
stepmark_hosts=$(scontrol show hostnames)
stepmark_batch_host=${SLURMD_NODENAME-}
mkdir -p "$stepmark_result_file.exited"
echo "$stepmark_hosts" >"$stepmark_run_directory/hosts.new" # For slurm-join.sbatch.
mv "$stepmark_run_directory/hosts.new" "$stepmark_run_directory/hosts"
if [ ! -e "$STEPMARK_TOKEN_FILE" ]; then
    (umask 077 && head -c 32 /dev/urandom | base64 >"$STEPMARK_TOKEN_FILE")
fi
# A requeue repeats the arguments, but must not create the job again if its storage is gone,
# and must not accept a further change, a further loss or an unconfirmed majority.
if [ "${SLURM_RESTART_COUNT:-0}" -gt 0 ]; then
    export STEPMARK_CREATE_DEADLINE=0
    options=()
    while [ $# -gt 0 ] && [ "$1" != -- ]; do
        case "$1" in
        --allow-change) shift ;;
        --allow-change=* | --accept-bare-majority | --accept-lost-output) ;;
        *) options+=("$1") ;;
        esac
        shift
    done
    set -- "${options[@]}" "$@"
fi

stepmark_stop_step=none
for ((stepmark_index = 1; stepmark_index <= $#; stepmark_index++)); do
    case "${!stepmark_index}" in
    --) break ;;
    --stop-at-step) stepmark_stop_step=${*:stepmark_index+1:1} ;;
    --stop-at-step=*) stepmark_stop_step=${!stepmark_index#*=} ;;
    esac
done
# `stepmark` also accepts 10_000, +500 and 0500, but the event log has only the digits.
stepmark_stop_step=$(sed -E 's/[_+]//g; s/^0+([0-9])/\1/' <<<"$stepmark_stop_step")

get_job_field() {
    scontrol show job "$SLURM_JOB_ID" | grep -o "\<$1=[^ ]*" | head -n 1 | cut -d = -f 2
}

count_finishes() {
    cat "$stepmark_run_directory"/node-*/events.jsonl 2>/dev/null | grep -c '"state":"finished"' || true
}

count_requested_stops() {
    cat "$stepmark_run_directory"/node-*/events.jsonl 2>/dev/null |
        grep -c "\"state\":\"stopped\".*\"committed_step\":$stepmark_stop_step\>" || true
}
stepmark_initial_stops=$(count_requested_stops)

# A finished job exits 75 if its last archive copy has failed. Each submission gets three launches
# for that.
stepmark_finish_limit_file="$stepmark_run_directory/finish-limit"
stepmark_initial_finishes=$(count_finishes)
if [ "${SLURM_RESTART_COUNT:-0}" -eq 0 ] || [ ! -s "$stepmark_finish_limit_file" ]; then
    echo $((stepmark_initial_finishes + 3)) >"$stepmark_finish_limit_file"
fi
stepmark_finish_limit=$(cat "$stepmark_finish_limit_file")

# Each task calls it too: this script's node may have failed, and srun waits for a failed node.
requeue_job() {
    case "$(get_job_field JobState) $(get_job_field Reason)" in
    RUNNING* | SIGNALING* | *TimeLimit) ;;
    *) return 0 ;; # It was cancelled, or has been requeued.
    esac
    if has_reached_stop_step; then
        echo "no requeue: the job has reached --stop-at-step $stepmark_stop_step" >&2
        return 0
    fi
    if has_reached_finish_limit; then
        echo "no requeue: the job has finished 3 times without exit code 0" >&2
        return 0
    fi
    if mkdir "$stepmark_result_file.requeued" 2>/dev/null; then
        scontrol requeue "$SLURM_JOB_ID" || rmdir "$stepmark_result_file.requeued"
    fi
}

# srun returns the highest code of all tasks, also of one that was killed or drained long ago.
# The result is 0 if any task exits 0, and otherwise that of the last task to exit by itself.
run_task() {
    # Directories are named by node index, because a requeued job may get other hosts.
    local directory="$stepmark_run_directory/node-$SLURM_NODEID" exit_code
    trap 'kill -TERM $! 2>/dev/null' URG
    # If the stop has outlasted the time limit, SIGKILL follows.
    trap '[ "$(get_job_field Reason)" != TimeLimit ] || requeue_job' TERM
    (
        trap - INT QUIT # bash ignores them in a background command.
        exec stepmark node --join "$stepmark_hosts" --host "$SLURMD_NODENAME" --dir "$directory" "$@"
    ) &
    while kill -0 $! 2>/dev/null; do wait $!; done # A trap interrupts wait.
    wait $!
    exit_code=$?
    [ "$exit_code" -ne 0 ] || touch "$stepmark_result_file.succeeded"
    touch "$stepmark_result_file.exited/$SLURMD_NODENAME"
    if [ "$exit_code" -ge 128 ]; then
        return "$exit_code"
    fi
    [ ! -e "$stepmark_result_file.succeeded" ] || exit_code=0
    echo "$exit_code" >"$stepmark_result_file.$SLURM_NODEID"
    mv "$stepmark_result_file.$SLURM_NODEID" "$stepmark_result_file"
    if [ "$exit_code" -eq 75 ] && ! has_reached_stop_step && ! has_reached_finish_limit; then
        case "$(stepmark status --dir "$directory" 2>/dev/null)" in
        starting* | waiting* | recovering* | running* | finished*) ;; # Only this machine has left.
        *) may_other_tasks_succeed || requeue_job ;;
        esac
    elif { [ "$exit_code" -eq 0 ] || have_all_tasks_exited; } && has_lost_batch_host; then
        scancel "$SLURM_JOB_ID" # Slurm would keep the nodes until the time limit.
    fi
    return "$exit_code"
}

# A task that starts after the others have finished the job exits 75, possibly before them.
may_other_tasks_succeed() {
    [ "$(count_finishes)" -gt "$stepmark_initial_finishes" ] || return 1
    ! have_all_tasks_exited || [ -e "$stepmark_result_file.succeeded" ]
}

has_reached_stop_step() {
    [ "$(count_requested_stops)" -gt "$stepmark_initial_stops" ]
}

has_reached_finish_limit() {
    [ "$(count_finishes)" -ge "$stepmark_finish_limit" ]
}

# Slurm notices a failed node only after minutes, so this script also has a heartbeat.
has_lost_batch_host() {
    local hosts heartbeat deadline=$((SECONDS + 15))
    hosts=$(scontrol show hostnames "$(get_job_field NodeList)")
    grep -Fqx "$SLURMD_NODENAME" <<<"$hosts" || return 1
    grep -Fqx "$stepmark_batch_host" <<<"$hosts" || return 0
    heartbeat=$(cat "$stepmark_heartbeat_file")
    while [ "$(cat "$stepmark_heartbeat_file")" = "$heartbeat" ]; do
        [ "$SECONDS" -lt "$deadline" ] || return 0
        sleep 0.1
    done
    return 1
}

have_all_tasks_exited() {
    local host hosts
    hosts=$(scontrol show hostnames "$(get_job_field NodeList)") && [ -n "$hosts" ] || return 1
    for host in $hosts; do
        [ -e "$stepmark_result_file.exited/$host" ] || [ "$host" = "$stepmark_batch_host" ] || return 1
    done
    [ -e "$stepmark_result_file.exited/$stepmark_batch_host" ] || has_lost_batch_host
}

stepmark_heartbeat_file="$stepmark_result_file.heartbeat"
echo 0 >"$stepmark_heartbeat_file"
(
    trap '' TERM
    count=0
    while sleep 1 && [ -e /proc/$$/root ]; do
        echo $((++count)) 1<>"$stepmark_heartbeat_file" || true # It needs no free space.
    done
) >/dev/null 2>&1 &

exit_code=0
srun --no-kill --kill-on-bad-exit=0 --wait=0 bash -c "$(
    declare -p "${!stepmark_@}"
    declare -f get_job_field count_finishes requeue_job may_other_tasks_succeed
    declare -f count_requested_stops has_reached_stop_step has_reached_finish_limit
    declare -f has_lost_batch_host have_all_tasks_exited run_task
); run_task \"\$@\"" stepmark "$@" || exit_code=$?
disown $! && kill -KILL $! 2>/dev/null || true
rm -rf "$stepmark_result_file.exited" "$stepmark_heartbeat_file" || true
if [ -e "$stepmark_result_file" ]; then
    exit_code=$(cat "$stepmark_result_file" && rm "$stepmark_result_file")
fi
if rm "$stepmark_result_file.succeeded" 2>/dev/null; then
    exit_code=0
fi

# 75: the job has stopped at a checkpoint and has steps left.
if [ "$exit_code" -eq 75 ]; then
    requeue_job
fi
exit "$exit_code"
