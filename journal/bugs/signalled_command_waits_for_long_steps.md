Status: limit

# A signalled command stayed for over 30 s although `redundancy` was 2

- **Found by** the tester of repairs, a model, in [runs with a slow holder](../repairs-on-slow-links.md) and steps of 20 s.
- **Cause.** The steps, not the holder. The [replay check](../../docs/check.md#replay-check) lets a checkpoint commit only after the step that follows its snapshot.
  A machine with a rank or the leader waits for the held snapshot at the next step boundary, and then for that step. Any other machine waits for an upload that began before the notice, and so for its following step.
- **Measured** once each, on seven real machines with two ranks, steps of 20 s, a checkpoint after each step, and no slow holder:

  | The signalled machine has | `redundancy` is 2 after | Its command exits after |
  |---|---|---|
  | A rank | 5 s | 40 s |
  | The leader | 5 s | 40 s |
  | Neither | 2 s | 20 s |

  In the simulator, with steps of 2 s and a hung holder, each command exited within 3 s of that `redundancy`.
- **No fix.** The data has moved by then, so a kill at the deadline costs only a recovery. A move without the following step would resume from a checkpoint that no replay can check.
- **Test.** `test_signalled_command_outlasts_the_repair_by_at_most_two_steps`.
