#!/bin/bash
# Usage: kill_workers.sh LAUNCHER_PID INTERVAL_SECONDS
# Kills the workers and standbys of one `stepmark node`, which are its grandchildren, until it exits.
while kill -0 "$1" 2> /dev/null; do
    for node_pid in $(pgrep -P "$1"); do
        for worker_pid in $(pgrep -P "$node_pid"); do
            kill -KILL "$worker_pid" && echo "$(date +%T) killed process $worker_pid"
        done
    done
    sleep "$2"
done
