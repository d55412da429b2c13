#!/usr/bin/env bash
# run_batch.sh DIRECTORY FIRST_SEED [SECONDS [COMMIT]]: records and checks six schedules at once. Exits 1 on a violation.
# It runs copies of COMMIT's src/ and of these scripts. With OLD_CLI, that `stepmark` begins the fourth and sixth jobs.
set -eu
here=$(dirname "$(realpath "$0")")
repository=$(git -C "$here" rev-parse --show-toplevel)
directory=$(realpath -m "$1") seed=$2 seconds=${3:-150} commit=$(git -C "$repository" rev-parse --short "${4:-HEAD}")
copy=$directory/source-$seed python=$repository/.venv/bin/python
mkdir -p "$copy"
git -C "$repository" archive "$commit" src | tar x -C "$copy"
cp "$here"/*.py "$here"/*.c "$copy"
export PYTHONPATH=$copy/src PYTHONPYCACHEPREFIX=$directory/pycache

# run_schedule SEED LAYOUT [FEATURE ...]: the seed selects further features.
run_schedule() {
    local features="${*:3}" feature
    RANDOM=$1
    for feature in adoption disk_snapshots prestart disks stop_at_step; do
        ((RANDOM % 5 < 2)) && features+=" $feature"
    done
    HISTORY_FEATURES=$features HISTORY_LAYOUT=$2 "$python" "$copy/recorder.py" "$directory" "$1" "$seconds"
    "$python" "$copy/checker.py" "$directory/$1"
}

echo "commit $commit"
uneven_layouts=(racks4_2_1 racks3_3_2 uneven_racks racks10_1_1) small_layouts=(no_spare6 no_spare7 no_spare_split)
process_ids=() exit_code=0
run_schedule "$seed" fleet12_no_spare adoption non_finite & process_ids+=($!)
run_schedule $((seed + 1)) "${small_layouts[seed / 10 % 3]}" phases non_finite & process_ids+=($!)
run_schedule $((seed + 2)) "${uneven_layouts[seed / 10 % 4]}" prestart & process_ids+=($!)
HISTORY_OLD_CLI=${OLD_CLI:-} run_schedule $((seed + 3)) fleet12 adoption & process_ids+=($!)
run_schedule $((seed + 4)) resize8 non_finite & process_ids+=($!)
HISTORY_OLD_CLI=${OLD_CLI:-} run_schedule $((seed + 5)) resize5 & process_ids+=($!)
for process_id in "${process_ids[@]}"; do
    wait "$process_id" || exit_code=1
done
exit $exit_code
