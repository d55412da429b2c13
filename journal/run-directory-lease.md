# One host for each run directory

## Problem

The launcher held `flock` on the run directory. With two FUSE mounts (`bindfs`) of one directory, two
`stepmark run` commands both ran and committed, in generations 1 and 2, on the same files. The second
must be refused, and a restart on another host after the first has died must need no operator.

## Options

| Option | Result |
|---|---|
| `flock` or `fcntl` on a regular file | NFS forwards these locks (flock(2)). But with `nolock` or `local_lock` they succeed and exclude only the same client (nfs(5)), and version 3 learns of a client's death only from its reboot. Rejected by reading. |
| A file created with `O_EXCL` | Works on every mount, and needs an operator after a crash. Rejected. |
| The age of a file | Compares two hosts' clocks. Used only so that `status` can say where the job runs. |
| A file that the holder rewrites, and that a contender watches | Chosen |

## Design

The holder rewrites `lease/N` every second. It opens and closes the file each time, as the contender
does, because that is when NFS makes a write visible. A contender that sees a change is refused. After
10 s without one it creates `lease/N+1` with `O_EXCL`, so one of several contenders wins. A holder yields to any other one,
also with a lower number, because [the directory may be a new one](bugs/suspended_launcher_takes_new_job.md).

The `flock` stays. If the lease names this host, boot and device, holding the lock proves that the
holder is dead, so a restart after SIGKILL does not wait. Neither does one after a clean exit. A restart
after a power loss does wait 10 s, also on a local disk.

A timeout cannot tell a dead host from a paused one, and a check of the lease before each write leaves
a window between the two. So the file system does the fencing: a storage node renames its control file
out of a directory of its own, which its successor deletes before it reads the file. A node that
wakes can neither vote nor commit. Its launcher checks the lease before it restarts a node, and exits.
The temporary files of fragments had the names 0, 1, 2 in every process, so a node that woke could have
written into its successor's file. They are random now.

`tests/cluster/tools/test_shared_file_system.py` runs the refusal, the takeover from a paused host and
its return on two FUSE mounts. Nothing was run on NFS itself.

## Creating a job under a scheduler

A scheduler repeats one command, and nothing on storage that is lost can tell the first start from a
later one. The evidence has to come from the scheduler. Slurm has `SLURM_RESTART_COUNT`. A StatefulSet
has no such count, so the permission is a file that the operator puts on the volume. A ConfigMap with a
deadline came first, and left a window; see [defaults.md](defaults.md).
