# Journal

One file for each design decision: the problem, the options with their numbers, and what failed.
Current figures are in [docs/performance.md](../docs/performance.md).

The tag `baseline`, commit `ce0966e78a4c082360e40542cb4c7896bfd0a50c`, is the first that does the whole job.

## Control plane

| File | Subject |
|---|---|
| [control-record.md](control-record.md) | Elections, old disks, relaying the record, output segments |
| [coordinator-structure.md](coordinator-structure.md) | One owner for each field of the coordinator and the record |
| [coordinator-load.md](coordinator-load.md) | The CPU time of coordinators; patches of the record |
| [leader-scaling.md](leader-scaling.md) | The leader's traffic, time and memory with thousands of ranks |
| [manifest-files.md](manifest-files.md) | Manifests as files outside the record |
| [moving-coordinators.md](moving-coordinators.md) | Appointing coordinators, replacing all of them at once, and finding them |
| [stale-coordinators.md](stale-coordinators.md) | Who announces a job; which of two jobs yields |
| [machine-relay.md](machine-relay.md) | One connection for each machine; muted standbys |
| [election-backoff.md](election-backoff.md) | The backoff after a failed election |
| [whole-restart.md](whole-restart.md) | Restarting without a minority of the disks |
| [voters.md](voters.md) | Which nodes vote; the simulator's seeds with uneven domains and copied disks |
| [churn.md](churn.md) | What grows while machines come and go |
| [launches.md](launches.md) | The lifetime of `--allow-change` and of requests; recording lost variables |
| [accepted-launches.md](accepted-launches.md) | What a refused command may change |
| [run-directory-lease.md](run-directory-lease.md) | One host for each run directory |
| [encryption.md](encryption.md) | Encryption by default |
| [waits.md](waits.md) | Every wait, and what ends it |

## Storage and redundancy

| File | Subject |
|---|---|
| [coding.md](coding.md) | Code width; colocated against dedicated storage |
| [wide-codes.md](wide-codes.md) | Codes that follow the size of the fleet |
| [holder-sets.md](holder-sets.md) | Few, spread sets of holders |
| [verified-commits.md](verified-commits.md) | Reading fragments back before a commit |
| [changed-buffers.md](changed-buffers.md) | Comparing the bytes of an upload with their seal |
| [delta-uploads.md](delta-uploads.md) | Not sending unchanged blocks |
| [shared-content.md](shared-content.md) | Storing the bytes that ranks have in common once |
| [background-archive.md](background-archive.md) | Milestones, and archiving in the background |
| [destination-claims.md](destination-claims.md) | One command for each destination; overwrites that survive a kill |
| [archive-heartbeat.md](archive-heartbeat.md) | How a job tells the archive of a running job from that of a lost one |
| [archive-trust.md](archive-trust.md) | The classes and functions that an archive may name |

## The cost of a checkpoint

| File | Subject |
|---|---|
| [snapshot-pause.md](snapshot-pause.md) | The copy, and hiding it with write tracking |
| [many-arrays.md](many-arrays.md) | Both pauses for a state of many arrays with small pages |
| [checkpoint-cpu.md](checkpoint-cpu.md) | The passes over a checkpoint's bytes, and the CPU time of restarts |
| [single-machine.md](single-machine.md) | Where C goes on one machine; the PyTorch baseline |
| [upload-pacing.md](upload-pacing.md) | Pacing, priority and core isolation on real machines |
| [gated-uploads.md](gated-uploads.md) | Uploading while ranks wait, and why C has not fallen yet |
| [gated-duration.md](gated-duration.md) | The duration of a gated upload, chosen by a model of the lost time |
| [arrival-costs.md](arrival-costs.md) | The leader's estimate of C from all ranks' arrivals; fresher holders for gated uploads |
| [gated-torch.md](gated-torch.md) | Gated uploads under DDP and FSDP2 |
| [commit-tail.md](commit-tail.md) | Slow holders and starved senders in a commit that the job waits for; reading back on arrival |
| [short-commits.md](short-commits.md) | Windows for the gated uploads of wide codes; commits of gigabytes |
| [even-ranks.md](even-ranks.md) | Even ranks and large collectives, against 0.2.0 |
| [slow-machines.md](slow-machines.md) | Keeping fragments off the slowest machines |
| [requested-checkpoints.md](requested-checkpoints.md) | Checkpoints that fall due during an upload |
| [local-snapshots.md](local-snapshots.md) | Snapshots in memory between checkpoints |
| [disk-snapshots.md](disk-snapshots.md) | One snapshot buffer, and the others on the local disk, when memory is short |

## Failures and recovery

| File | Subject |
|---|---|
| [recovery.md](recovery.md) | Preloading and rank assignment |
| [recovery-overlap.md](recovery-overlap.md) | The restore during a recovery's commit |
| [verified-resume.md](verified-resume.md) | Fresh processes and verified resumes |
| [interrupts.md](interrupts.md) | The interrupts and reused processes that they replaced |
| [standby-or-fork.md](standby-or-fork.md) | A standby process against a fork from a template |
| [prestart.md](prestart.md) | Running the job's set-up before its generation |
| [hedged-restores.md](hedged-restores.md) | Downloads on suspicion, and intervals from the first failure on |
| [adopted-attempts.md](adopted-attempts.md) | Finishing the checkpoint that a lost machine interrupted |
| [rank-replay.md](rank-replay.md) | Rejected: replaying only the lost rank from a log |
| [notices.md](notices.md) | Moving data before a signalled machine exits |
| [signalled-commands.md](signalled-commands.md) | When a command that got SIGTERM exits, and what it says |
| [repair-plan.md](repair-plan.md) | One measure and one plan for repairs and evacuations |
| [fragment-repairs.md](fragment-repairs.md) | Repairing single fragments, and what is left to the next commit |
| [packed-ranks.md](packed-ranks.md) | Several ranks on a surviving machine |
| [stragglers.md](stragglers.md) | When to wait and when to evict |
| [bad-machines.md](bad-machines.md) | Telling a bad machine from a bad job; store outages; the observed failure rate |
| [roles-by-speed.md](roles-by-speed.md) | Moving slow ranks, and storing on spares |
| [move-gains.md](move-gains.md) | Which moves repay their cost |
| [step-tail.md](step-tail.md) | The last rank of a step: steal time, batches of moves, and a hand-over without a restart |
| [stored-timeline.md](stored-timeline.md) | Failures and their cost after the loss of the leader |

## State

| File | Subject |
|---|---|
| [saved-variables.md](saved-variables.md) | Restoring by origin, and saving the loop's variables |
| [checked-variables.md](checked-variables.md) | Saving, checking or ignoring the variables outside the state |
| [attributes.md](attributes.md) | Attributes that a `state_dict` omits, and changed arguments |
| [unverified-variables.md](unverified-variables.md) | Naming what the variable check cannot read, without refusing ordinary programs; the limits that remain |
| [never-guess-state.md](never-guess-state.md) | Each limit and fallback in `state/` |
| [small-objects.md](small-objects.md) | Packing containers of small objects |
| [object-keys.md](object-keys.md) | Keys that are objects, after a change of the code |
| [changed-programs.md](changed-programs.md) | Replacing saved values only by key; what earlier releases' checkpoints need |
| [early-refusals.md](early-refusals.md) | When to fail a job that cannot resume |
| [phases.md](phases.md) | Several loops in one job |
| [resizing.md](resizing.md) | The commit of another worker count, and verified byte ranges |
| [resharding.md](resharding.md) | The state at another worker count; the DCP export |
| [platforms.md](platforms.md) | CPython's object layout, and Python 3.15 |

## Input

| File | Subject |
|---|---|
| [shuffle-and-index.md](shuffle-and-index.md) | The computed shuffle and the shard index |
| [large-index.md](large-index.md) | Indexing and reading 20,000 real files; skipping malformed records |
| [parquet.md](parquet.md) | Reading Parquet in shuffled order |
| [corpora.md](corpora.md) | Compressed shards, mixing and packing |
| [mix-order.md](mix-order.md) | Independent orders and exact weights in a mix |
| [global-batches.md](global-batches.md) | The same batches with any number of workers, and where each record went |
| [changed-input.md](changed-input.md) | Resuming with changed input |
| [user-code-thread.md](user-code-thread.md) | Running transforms and user datasets in the step's thread |
| [never-guess-input-and-worker.md](never-guess-input-and-worker.md) | Limits and fallbacks of the input, the worker and `check` |

## Collectives, PyTorch and frameworks

| File | Subject |
|---|---|
| [exchange.md](exchange.md) | The collectives, against Gloo |
| [lazy-collectives.md](lazy-collectives.md) | Lazy connections, and the hypercube in large groups |
| [pytorch.md](pytorch.md) | DistributedDataParallel with exact sums |
| [sharded-training.md](sharded-training.md) | FSDP2, DTensors and their step times |
| [torch-loader.md](torch-loader.md) | Resuming another library's loader |
| [never-guess-torch.md](never-guess-torch.md) | The limits and fallbacks of `TorchLoader` and of batch digests |
| [rank-variables.md](rank-variables.md) | torchrun's environment variables, and Accelerate |
| [exported-weights.md](exported-weights.md) | Files for `from_pretrained`, and PEFT adapters |
| [framework-loops.md](framework-loops.md) | `begin_step` and `end_step`, and the adapter for Hugging Face's `Trainer` |
| [lightning.md](lightning.md) | The adapter for PyTorch Lightning, and its step time |
| [end-hooks.md](end-hooks.md) | The weights and metrics of the hooks after a framework's last step |
| [loader-variable-values.md](loader-variable-values.md) | A dataset's attributes that steps change |

## Commands and monitoring

| File | Subject |
|---|---|
| [metrics.md](metrics.md) | Logged values inside the output stream |
| [bad-nights.md](bad-nights.md) | Values that are not finite, `--stop-at-step`, and logs |
| [command-timings.md](command-timings.md) | Commands on large runs |
| [defaults.md](defaults.md) | Defaults that could give a wrong result or unauthorized access |

## Measurements

| File | Subject |
|---|---|
| [measuring.md](measuring.md) | How the benchmark measures and checks |
| [cost-estimator.md](cost-estimator.md) | Estimators of C, and the checkpoints that they need |
| [cluster-runs.md](cluster-runs.md) | The questions that need many machines, and their cost |
| [preemptible-fleet.md](preemptible-fleet.md) | Where the time goes with states of gigabytes on 68 machines |
| [time-profile.md](time-profile.md) | Where the main job's time goes with 480 ranks, beside the limit |
| [time-profile-after-tails.md](time-profile-after-tails.md) | The same after the changes to the tails, with each target and what stands in its way |
| [release-fleet-run.md](release-fleet-run.md) | The faults of that run again, before 0.6.0 |
| [ten-nights.md](ten-nights.md) | Growth and slow moves after 10,000 checkpoints; the regressions of that profile |
| [resume-fixes-cost.md](resume-fixes-cost.md) | What the fixes of resumes and hangs cost the main job |
| [Repairs on slow links](repairs-on-slow-links.md) | Three losses during a notice, and 32 machines under faults |
| [tails-comparison.md](tails-comparison.md) | Those changes beside 0.5.0, on the same 68 and ten machines |
| [large-fleet.md](large-fleet.md) | The control plane on 500 machines |
| [peer-comparison.md](peer-comparison.md) | Lost time against PyTorch on 20 machines |
| [comparison-64.md](comparison-64.md) | Lost time against PyTorch at 64 ranks, and against earlier versions |
| [projection-check.md](projection-check.md) | The projection against runs with 200 random faults, beside 0.4.0 |
| [two-level-validation.md](two-level-validation.md) | The two-level projection against a long run |
| [release-timings.md](release-timings.md) | 0.5.0 against 0.4.0 and the baseline on one machine |
| [bug-round-timings.md](bug-round-timings.md) | 0.6.0 beside 0.5.0 |
| [bug-round-audit.md](bug-round-audit.md) | The last checks of 0.6.0 |
| [earlier-measurements.md](earlier-measurements.md) | Figures of earlier code, with the runs on 512 workers |

## Tests and reviews

| File | Subject |
|---|---|
| [simulation.md](simulation.md) | The simulator and the bugs that it found |
| [notice-simulation.md](notice-simulation.md) | Bandwidth and deadlines in the simulator; what they found; the time of repairs |
| [programs.md](programs.md) | Testing resumes with many programs |
| [audit.md](audit.md) | Audits of the promises |
| [manual-audit.md](manual-audit.md) | The contradictions and weak promises of the manual of 0.5.0, and the verdict on each |
| [network-test.md](network-test.md) | Notices, slow leaders, name servers, full disks and descriptor limits |
| [operator-tools-test.md](operator-tools-test.md) | Archives, imports, exports and upgrades under faults |
| [upgrade-test.md](upgrade-test.md) | Resumes of interrupted jobs of 0.5.0; signals and outages in the operator's tools |
| [coordinator-changes-test.md](coordinator-changes-test.md) | Notices, losses, formats and memory limits after the last fixes of the coordinator |
| [remaining-changes-test.md](remaining-changes-test.md) | Milestones, requests, clock steps and late imports on real processes |
| [state-changes-test.md](state-changes-test.md) | A test of the changes to the state and the worker, and the cost of trial restores |
| [hooks-and-locks-test.md](hooks-and-locks-test.md) | A test of the skipped communication hook and of the trial's locks |
| [hung-disks-test.md](hung-disks-test.md) | Hung disks, outages of minutes, reused hosts and 34 machines under faults |
| [adapter-changes-test.md](adapter-changes-test.md) | A test of the changes to the input, the adapters and the saving of modules |
| [library-test.md](library-test.md) | Added submodules, resizes, packed streams and DDP hooks in combination |
| [continuation-test.md](continuation-test.md) | Stops inside an update, dropped hook handles, and small programs beside their plain runs |
| [unattended.md](unattended.md) | An independent check of bad machines and large datasets; whose outage it is; the unattended run |
| [flaky-tests.md](flaky-tests.md) | The causes of unexplained timeouts, and of loosened or flaky tests |
| [late-fixes-test.md](late-fixes-test.md) | The last fixes of exports, rollbacks and failovers |
| [input-fixes-test.md](input-fixes-test.md) | The last fixes of loaders, the Trainer and indirect libraries |
| [state-fixes-test.md](state-fixes-test.md) | The last fixes of shared submodules, hooks and optimizer wrappers |
| [last-state-test.md](last-state-test.md) | Those fixes and the last ones of resizes, with two ranks and kills |
| [last-fixes-test.md](last-fixes-test.md) | The last three fixes of release 0.6.0 |
| [small-fixes-test.md](small-fixes-test.md) | The last small fixes, a rollback past a lost manifest, and simulator seed 404045 |
| [resize-fixes-test.md](resize-fixes-test.md) | The last fixes of resizes, and optimizers in `reshard` |
| [dropped-values-test.md](dropped-values-test.md) | The fixes of values that a resize drops, of deleted keys, of finalizers and of the fork server |
| [archive-fixes-test.md](archive-fixes-test.md) | The last fixes of archive heartbeats, moved directories and the retained format |
| [voters-test.md](voters-test.md) | The votes of serving machines, the wait for a displaced disk, and recoveries after a delay |
| [last-operations-test.md](last-operations-test.md) | The last audit, and the last fixes of rollbacks, spares and moved disks |
| [combined-tools-test.md](combined-tools-test.md) | Rollbacks, imports, upgrades and Slurm in combination, and outages of exports |
| [client-history-test.md](client-history-test.md) | Clients' requests under faults, and notices during uploads with retried objects |
| [copies-and-notices-test.md](copies-and-notices-test.md) | The last fixes of copied directories, rollbacks, upload fractions, exports and Slurm |
| [final-fixes-test.md](final-fixes-test.md) | The fixes of an object's earlier module, of the last update, of resizes and of restored backups |
| [changed-tests.md](changed-tests.md) | A second reading of the changed tests |
| [open-wrong-results.md](open-wrong-results.md) | Why each known wrong result stays open, with its expected failure |
| [known-wrong-results.md](known-wrong-results.md) | The test of each wrong result of 0.2.0, and a trial of the migration |
| [smaller-faults.md](smaller-faults.md) | The smaller faults of 0.2.0, and the test of each |
| [upgraded-programs.md](upgraded-programs.md) | Resuming the programs that 0.2.0 interrupted; `--allow-change state` |
| [library-review.md](library-review.md) | Library assumptions |
| [shared-logic.md](shared-logic.md) | Repeated logic, retries, options and internal names |
| [test-suite.md](test-suite.md) | The tests' time on 2 cores, and the fast tier |

## Experiments and bugs

`experiments/` holds the scripts and the rejected designs. Run one from the repository root with
`python -m journal.experiments.NAME`.

[bugs/](bugs/) has one file for each bug: who found it, how it showed, its cause, its fix, its test and its cost.
[bugs/leads.md](bugs/leads.md) lists what has not been reproduced.
[listed-leads.md](listed-leads.md) has a verdict for each serious lead against 0.3.0.
[listed-scripts.md](listed-scripts.md) has a verdict for each reproduction script that is known not to hold.
