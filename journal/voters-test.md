# A test of the votes of serving machines, displaced disks and repeated messages

A model tested `db77fb87` and `4776815d` on real processes. Each case ran once. The machines were loopback addresses on four cores.

| Case | Result |
|---|---|
| Five to seven serving machines fall silent one by one, and then disks fail | [A lost quorum](bugs/served_power_off_loses_quorum.md) that `bc3e87d5` avoided. That fix is undone. |
| A displaced original starts 12 s into the wait | The job resumed. `status` and the launcher named the disk. |
| The same, after the clone has ended | [The job failed](bugs/clone_displaces_original.md). Fixed. |
| `stop`, or SIGTERM to all machines, during that wait | All commands exited, with 75 and with 1. |
| `rollback` during that wait | It was refused, and said to run `stop` first. |
| The whole wait of 600 s (simulated) | No fragment was deleted during it. The job then failed, and the next launch resumed with the original. |

## Recoveries after a delay

Five machines had `--failure-timeout 5`. The table has the **measured** seconds from the end of the fault to the second commit, with `4776815d` and with `bc3e87d5`. Steps slept, so it tests only the control plane.

| Fault of the leader | For 3.5 s | For 8 s |
|---|---|---|
| Its packets are held, and then delivered | 0.85, 0.90 | 0.90, 0.68 |
| Packets to it are dropped | 2.61, 2.68 | 0.92, 0.74 |
| Its packets are dropped | 0.61, 0.53 | 0.74, 0.72 |
| Its machine is paused | 0.78, 0.89 | 0.73, 0.75 |

Held packets raised the kernel's round trip to 1.5 s. That delays little, because a changed directive is sent at once.

## Leads

- Every coordinator now reads `TCP_INFO` in each retry interval, and handles no error of that call. No sandboxed kernel was tried.
- A job whose machines all have new addresses, and whose data is damaged, may wait 600 s for names that no longer exist. `stop` ends that wait.
- A pin during that wait was not tried.
