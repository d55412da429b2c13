#!/bin/bash
# Usage: kill_workers.sh LAUNCHER_PID INTERVAL_SECONDS
# Kills the oldest worker of each agent of one `stepmark node`, until the launcher exits.
while kill -0 "$1" 2> /dev/null; do
    for node_pid in $(pgrep -P "$1"); do
        if worker_pid=$(pgrep --oldest -P "$node_pid"); then
            kill -KILL "$worker_pid" && echo "$(date +%T) killed process $worker_pid"
        fi
    done
    sleep "$2"
done
