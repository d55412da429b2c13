Status: fixed

# A resume reset the attributes of a moved submodule that an object holds

**Found by** the tester of the last fixes to the state, a model. An object with `state_dict` held `model[0]` in an attribute, and a step moved that layer to another module.
A resumed job exited 0 with the layer's initial attributes. The [fix of attached modules](attached_state_module_cannot_resume.md) caused it, and release 0.5.0 refused the resume.

**Cause.** The new root saved only a reference, and left the attributes to the object's. The object's attribute counted as unchanged, because it referred to a submodule of the state.

**Fix.** An attached submodule no longer counts as saved by its new root. The attribute has then changed, and the snapshot saves the layer there.

**Test.** The case `move_held_layer` of `test_object_may_hold_a_submodule_in_an_attribute`. The job is now exact. **Cost.** None known.
