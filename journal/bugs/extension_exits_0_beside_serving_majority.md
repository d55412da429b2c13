Status: open

# An extension beside a serving majority exits 0 without a step

**Found by** the author of the fix for [a serving minority](extension_exits_0_beside_serving_machine.md), a model.

**Cause.** While a majority of the voters serve a finished job, each new command gets its outcome.

**Partial fix.** The manual's extensions all pass `--allow-change` or `--continue-after`. Such a command now exits 75 if `finished` is its first status
and the record's launch does not include it.

**Why the rest stays.** A step count from a file or the environment changes neither the command nor a fingerprint. That command equals a late
machine's, or that of a serving machine that restarts, for which `finished` is right. Only the job's function knows the count. The final line says to
end the serving commands first. No data is lost.

**Tests.** `test_declared_extension_beside_a_serving_majority_exits_75`, and
`test_extension_beside_a_serving_majority_does_not_report_the_old_outcome`, which is expected to fail.

**Cost.** A machine of an extension that starts only after that has finished exits 75 too.
