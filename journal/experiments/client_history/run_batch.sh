#!/usr/bin/env bash
# run_batch.sh DIRECTORY FIRST_SEED [SECONDS [COMMIT [COUNT]]]: records and checks COUNT schedules, one for each core at once.
# It runs copies of COMMIT's src/ and of these scripts, and exits 1 on a violation. The `stepmark` in OLD_CLI (release 0.4.0
# or format 5) and that in PREVIOUS_CLI (format 6) each begin some of the jobs.
set -eu
here=$(dirname "$(realpath "$0")")
repository=$(git -C "$here" rev-parse --show-toplevel)
directory=$(realpath -m "$1") first_seed=$2 seconds=${3:-150} commit=$(git -C "$repository" rev-parse --short "${4:-HEAD}")
copy=$directory/source-$first_seed python=$repository/.venv/bin/python
mkdir -p "$copy"
git -C "$repository" archive "$commit" src | tar x -C "$copy"
cp "$here"/*.py "$here"/*.c "$copy"
mv "$copy/sitecustomize.py" "$copy/src"
export PYTHONPATH=$copy/src PYTHONPYCACHEPREFIX=$directory/pycache PATH=$repository/.venv/seaweedfs/bin:$PATH

# run_schedule SEED LAYOUT [FEATURE ...]: the seed selects further features.
run_schedule() {
    local features="${*:3}" feature
    for feature in adoption disk_snapshots prestart disks stop_at_step; do
        [[ $feature = adoption && $features = *gating* || $feature = disk_snapshots && $features = *short_memory* ]] && continue
        ((0x$(md5sum <<<"$1 $feature" | head -c 4) % 5 < 2)) && features+=" $feature"
    done
    HISTORY_FEATURES=$features HISTORY_LAYOUT=$2 "$python" "$copy/recorder.py" "$directory" "$1" "$seconds"
    "$python" "$copy/checker.py" "$directory/$1"
}

# run_seed SEED: its last digit selects the kind of schedule.
run_seed() {
    local uneven_layouts=(racks4_2_1 racks3_3_2 uneven_racks racks10_1_1) small_layouts=(no_spare6 no_spare7 no_spare_split)
    local previous_layouts=(resize5 uniform7 racks3x2) s3_layouts=(uniform5 resize5 two_agents)
    case $(($1 % 10)) in
    0) run_schedule "$1" fleet20 fleet_name gating notices ;;
    1) run_schedule "$1" "${small_layouts[$1 / 10 % 3]}" phases non_finite ;;
    2) run_schedule "$1" "${uneven_layouts[$1 / 10 % 4]}" prestart short_memory ;;
    3) run_schedule "$1" "${s3_layouts[$1 / 10 % 3]}" s3 non_finite gating ;;
    4) run_schedule "$1" resize8 non_finite fleet_name ;;
    5) run_schedule "$1" fleet12_no_spare adoption non_finite ;;
    6) HISTORY_PREVIOUS_CLI=${PREVIOUS_CLI:-} run_schedule "$1" "${previous_layouts[$1 / 10 % 3]}" non_finite ;;
    7) HISTORY_OLD_CLI=${OLD_CLI:-} run_schedule "$1" "$( (($1 / 10 % 2)) && echo fleet12 || echo resize5)" ;;
    8) run_schedule "$1" "${small_layouts[($1 / 10 + 1) % 3]}" slow_import short_memory gating ;;
    9) run_schedule "$1" fleet12 notices gating ;;
    esac
}

echo "commit $commit"
export -f run_schedule run_seed
export copy python directory seconds
seq "$first_seed" $((first_seed + ${5:-10} - 1)) | xargs -n 1 -P "$(nproc)" bash -ec 'run_seed "$0"' || exit 1
