#!/bin/bash
# Usage: compare_archive.sh ARCHIVE_URL CLEAN_RUN_DIRECTORY OUTPUT_DIRECTORY
# Reads the weights, the output and the report from the archive alone. Exits 0 if the weights, each
# rank's whole state and the output equal those of the clean run.
set -euo pipefail
run_stepmark() { python3 -m stepmark "$@"; }
hash_results() (
    directory=$(mktemp -d)
    trap 'rm -r "$directory"' EXIT
    run_stepmark export "$directory/weights" --weights model "$@" >&2
    run_stepmark export "$directory/state" "$@" >&2
    run_stepmark output "$@" > "$directory/output"
    cd "$directory"
    sha256sum weights/model.safetensors state/*.safetensors output
    wc -l output
)

mkdir -p "$3"
run_stepmark status --archive "$1" | tee "$3/status.txt"
run_stepmark verify --archive "$1"
hash_results --archive "$1" | tee "$3/archive.sha256"
hash_results --dir "$2" > "$3/clean.sha256"
diff "$3/archive.sha256" "$3/clean.sha256"
run_stepmark report --archive "$1" --output "$3/report.html"
echo IDENTICAL
