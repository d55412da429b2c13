# One hung or slow holder delayed every repair of a notice

**Found by** the tester of repairs, a model, with real machines in namespaces.

**Symptom.** Nine machines held 46 milestones of two parts of 4 MB. Three got a notice of 30 s and then lost their disks. One of the three had a data fragment of almost every part.
The figures are **measured** once, on a loaded machine.

| That holder's reads | Before | After |
|---|---|---|
| Hang, as FIFOs | 38 objects were lost. | The last repair ended after 19 s. |
| Have 2 Mbit/s | 15 objects were lost. | The commands exited after 18 s. |

**Cause.** Each download found the holder anew, so every object cost its agent a timeout. A read was checked only after each MiB, so a smaller fragment never left a slow holder.

**Fix.** A process asks such a node last for 60 s, or until a read from it succeeds. A repair rebuilds a fragment whose holder has timed out. A fragment's reads grow from 32 KiB to 1 MiB.

**Rejected.** A slow node that counted as unreachable would be no alternative to a slower one, and its fragments would be rebuilt although a copy is cheaper.

**Cost.** Five more reads for each fragment. For 60 s after a short stall, a download decodes parity instead of reading that node. Each agent still finds the node by itself.

**Tests.** `test_later_repairs_do_not_ask_a_holder_whose_read_has_timed_out` and `test_slow_holder_of_a_small_fragment_is_left_and_then_asked_last` in `tests/unit/agent/test_fragment_repair.py`.
