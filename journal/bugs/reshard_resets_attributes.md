# A resize resets the attributes that a `state_dict` omits

**Status:** fixed by a refusal. No release had it, because 0.4.0 cannot resize.

A function in `reshard` gets and returns only an object's `state_dict`. An attribute that steps had changed, and that the dict
omits, silently started afresh, although an ordinary resume restores it.

**Mechanism.** Before anything is stored, each old rank's changed attributes must be a key of the `state_dict`, be a container or
an array inside it, or be in `process_local`. The others are refused by name. `tests/unit/state/resharding/test_object_attributes.py`
has the refusal and both remedies.

**Cost.** A correct class that returns the number `self._total` as `"total"` is refused until `process_local` lists that attribute.

**Rejected.** Copying the attributes that are equal on all old ranks: such an object belongs to its rank, so four counters of 240
would become three. Matching numbers by their value: two counters are often equal by chance.
