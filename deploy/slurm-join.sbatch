#!/bin/bash
# Adds a node to a running job of deploy/slurm.sbatch. Use its directory, job name and arguments:
#   sbatch --job-name NAME [--array 1-N] deploy/slurm-join.sbatch train.py:train --workers 4 [...]
# The node stores no data, so it may leave at any time. See docs/schedulers.md.
#SBATCH --job-name=stepmark
#SBATCH --nodes=1
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --requeue
#SBATCH --open-mode=append
# Only this script gets it, and by then it is the `stepmark` process.
#SBATCH --signal=B:TERM@120
set -eu

stepmark_run_directory="runs/$SLURM_JOB_NAME"
if [ ! -s "$stepmark_run_directory/hosts" ]; then
    echo "$stepmark_run_directory/hosts is missing: start deploy/slurm.sbatch with this --job-name" >&2
    exit 2
fi
export STEPMARK_TOKEN_FILE="$stepmark_run_directory/token" STEPMARK_CREATE_DEADLINE=0
exec stepmark node --join "$(cat "$stepmark_run_directory/hosts")" --host "$SLURMD_NODENAME" \
    --dir "$stepmark_run_directory/joined-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}" --no-storage "$@"
