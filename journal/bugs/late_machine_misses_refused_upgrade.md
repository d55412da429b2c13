Status: fixed

# A machine that started late missed the refusal in a test of upgrades

- **Found by** a developer, a model, who read the tests of stored runs and then delayed one of five machines. It had not failed in CI.
- **Symptom.** If one machine started 2 s after the others, `refuse_machines` timed out. Three cases of `tests/fixtures/test_refused_upgrade.py` use it.
- **Cause.** The test was wrong. Four of five machines are a quorum, so they refused the launch and exited. The fifth then waited, which is a known issue (`late_machine_never_exits`).
- **Fix.** The three machines with coordinators start first, and have no quorum. Their launchers are paused until the other two have exited 1, so the coordinators keep reporting the refusal. All five must still exit 1.
- **Test.** The three cases pass if one machine starts 2, 7 or 14 s late, and if the paused launchers continue 3 s apart in either order.
- **Cost.** About 10 s for each of two launches. The product is unchanged.
- **Failed attempt.** A wait for five storage nodes in `status` timed out: a machine ends its storage node as soon as it has the outcome.
