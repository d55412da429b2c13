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
#SBATCH --signal=TERM@120
set -eu

# The job inherits the environment, so these variables are prefixed and not exported.
stepmark_run_directory="runs/$SLURM_JOB_NAME"
export STEPMARK_TOKEN_FILE="$stepmark_run_directory/token"
stepmark_result_file="$stepmark_run_directory/exit-code-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}"
stepmark_hosts=$(scontrol show hostnames)
mkdir -p "$stepmark_run_directory"
if [ ! -e "$STEPMARK_TOKEN_FILE" ]; then
    (umask 077 && head -c 32 /dev/urandom | base64 >"$STEPMARK_TOKEN_FILE")
fi
# A requeue repeats the arguments, but must not create the job again if its storage is gone,
# and must not accept a further change.
if [ "${SLURM_RESTART_COUNT:-0}" -gt 0 ]; then
    export STEPMARK_CREATE_DEADLINE=0
    options=()
    while [ $# -gt 0 ] && [ "$1" != -- ]; do
        case "$1" in
        --allow-change) shift ;;
        --allow-change=*) ;;
        *) options+=("$1") ;;
        esac
        shift
    done
    set -- "${options[@]}" "$@"
fi

# srun returns the highest code of all tasks, also of one that was killed or drained long ago.
# The job's result is that of the last task to exit by itself.
run_task() {
    trap : TERM # Slurm signals every process of the task.
    # Directories are named by node index, because a requeued job may get other hosts.
    stepmark node --join "$stepmark_hosts" --host "$SLURMD_NODENAME" \
        --dir "$stepmark_run_directory/node-$SLURM_NODEID" "$@"
    local exit_code=$?
    if [ "$exit_code" -lt 128 ]; then
        echo "$exit_code" >"$stepmark_result_file.$SLURM_NODEID"
        mv "$stepmark_result_file.$SLURM_NODEID" "$stepmark_result_file"
    fi
    return "$exit_code"
}
exit_code=0
srun --no-kill --kill-on-bad-exit=0 --wait=0 \
    bash -c "$(declare -p "${!stepmark_@}"; declare -f run_task); run_task \"\$@\"" \
    stepmark "$@" || exit_code=$?
if [ -e "$stepmark_result_file" ]; then
    exit_code=$(cat "$stepmark_result_file" && rm "$stepmark_result_file")
fi

# 75: the job has stopped at a checkpoint and has steps left.
if [ "$exit_code" -eq 75 ]; then
    scontrol requeue "$SLURM_JOB_ID"
fi
exit "$exit_code"
