# A test of the last fixes to shared submodules, hooks and optimizer wrappers

A model that had not written these fixes tested them.

| Test | Result |
|---|---|
| [266 programs](experiments/shared_module_programs.py) with shared submodules, hooks and an optimizer, in one process | 9 failed, all with an object that holds a submodule. Two fixes leave 4, which belong to [an open bug](bugs/object_loads_into_earlier_module.md). |
| [Random changes](experiments/shared_modules.py), extended by modules in an attribute's list, seeds 0 to 63 | All exact after the fixes. 8 were refused before them. Release 0.5.0 was exact in 3. |
| Jobs with a moved and with a tied layer that an object holds, stopped and resumed | [A wrong result](bugs/moved_submodule_loses_attributes.md) and [a false refusal](bugs/held_submodule_named_as_changed.md), both fixed |
| A job with replaced layers and a forwarding optimizer, stopped by 0.5.0 (also with a global hook) and by bc3e87d5 | Exact in all 3 resumes |
| That job with a hook added twice and four builtin functions, resumed at the second addition | Exact |
| [Added library submodules](bugs/added_library_submodules_cannot_resume.md), in one process | A copied Llama block and a copied BERT block with a capturing hook still fail. One LoRA adapter resumed exactly. |

**Cost of shared submodules.** The CPU time of a snapshot's description, for two models of 1,000 modules each and Adam, on a loaded machine (medians of two runs):

| Each step | Before the fix | After it |
|---|---|---|
| Changes no submodule | 0.33 and 0.38 s | 0.29 and 0.31 s |
| Switches a shared head | 0.39 and 0.40 s | 0.48 s |
| Replaces a layer | 0.34 and 0.38 s | 0.49 and 0.54 s |

**Leads.** Those two cases call each object's `state_dict` once more. If only some ranks change a submodule, a `state_dict` with a collective may then block.
No job was killed, and none had several ranks. The collection of garbage for hook handles was only read.
