#!/bin/bash
# Usage, in a directory on a shared file system:
#   sbatch deploy/slurm.sbatch train.py:train --workers 4 [OPTIONS] [-- ARGS]
# Nodes beyond --workers are spares. docs/schedulers.md explains the rest.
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
HOSTS=$(scontrol show hostnames)
export HOSTS
mkdir -p "$RUN_DIRECTORY"
if [ ! -e "$STEPMARK_TOKEN_FILE" ]; then
    (umask 077 && head -c 32 /dev/urandom | base64 >"$STEPMARK_TOKEN_FILE")
fi

# Directories are named by node index, because a requeued job may get other hosts.
exit_code=0
srun --no-kill --kill-on-bad-exit=0 --wait=0 bash -c 'exec stepmark node --create \
    --join "$HOSTS" --host "$SLURMD_NODENAME" --dir "$RUN_DIRECTORY/node-$SLURM_NODEID" "$@"' \
    stepmark "$@" || exit_code=$?

# 75: the job has stopped at a checkpoint and has steps left.
if [ "$exit_code" -eq 75 ]; then
    scontrol requeue "$SLURM_JOB_ID"
fi
exit "$exit_code"
