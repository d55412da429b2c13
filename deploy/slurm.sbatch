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

export RUN_DIRECTORY="runs/$SLURM_JOB_NAME"
export STEPMARK_TOKEN_FILE="$RUN_DIRECTORY/token"
export RESULT_FILE="$RUN_DIRECTORY/exit-code-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}"
HOSTS=$(scontrol show hostnames)
export HOSTS
mkdir -p "$RUN_DIRECTORY"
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
    stepmark node --join "$HOSTS" --host "$SLURMD_NODENAME" \
        --dir "$RUN_DIRECTORY/node-$SLURM_NODEID" "$@"
    local exit_code=$?
    if [ "$exit_code" -lt 128 ]; then
        echo "$exit_code" >"$RESULT_FILE.$SLURM_NODEID"
        mv "$RESULT_FILE.$SLURM_NODEID" "$RESULT_FILE"
    fi
    return "$exit_code"
}
exit_code=0
srun --no-kill --kill-on-bad-exit=0 --wait=0 \
    bash -c "$(declare -f run_task); run_task \"\$@\"" stepmark "$@" || exit_code=$?
if [ -e "$RESULT_FILE" ]; then
    exit_code=$(cat "$RESULT_FILE" && rm "$RESULT_FILE")
fi

# 75: the job has stopped at a checkpoint and has steps left.
if [ "$exit_code" -eq 75 ]; then
    scontrol requeue "$SLURM_JOB_ID"
fi
exit "$exit_code"
