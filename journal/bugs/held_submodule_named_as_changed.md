Status: fixed

# A resume named the hooks of a submodule that an earlier key holds

**Found by** the tester of the last fixes to the state, a model. An object held `model[0]` in an attribute and preceded `model` in `state`.
After a step had appended a layer, or shared that one with another module, the resume was refused. Release 0.5.0 resumed the second case.

**Cause.** The layer's origin is the attribute's key path. The snapshot only referred to it, and described that path as one without a class or hooks.

**Fix.** References get no description. The hooks are still compared under the path in `model`.

**Test.** The cases `append_layer` and `tie_held_layer` of `test_object_may_hold_a_submodule_in_an_attribute`. The job is now exact. **Cost.** None.
