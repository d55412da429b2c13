# The last three fixes of release 0.6.0

A model that had not written `21fab796`, `48bd2191` or `1ebadbab` read them. It ran programs that share submodules in one process, with `21fab796` and with its parent,
and repeated the differences on real processes. It only read the other two fixes.

| Test | Result |
|---|---|
| 88 programs whose shared module is in an attribute of an object, a module or a tensor, with three resumes | All were exact. |
| A module has its own key, a later key's `state_dict` returns it from a closure, and a step deletes the first key | 4 of 22 programs that were exact before `21fab796` no longer are. After a step shares a new layer, the replay check refuses the resume, as in 0.5.0, and without it the weights are wrong. `has_nested_owners` misses a module that the graph already has. |
| An object forwards `state_dict` to a module without a key, and a step exchanges a layer with another key's module | The replay check refuses the resume, as in 0.5.0, and without it the weights are wrong. It resembles [an open bug](bugs/object_loads_into_earlier_module.md). |

## Leads

- An agent never resets `upload_fraction` when an upload starts, but the simulator does. So no simulation covers a stale fraction in `half_sent_agents`, which lasts for the whole attempt.
- No job had two ranks, FSDP or a resize.
