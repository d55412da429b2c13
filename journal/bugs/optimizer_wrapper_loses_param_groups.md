# A restore separated an optimizer wrapper from its inner optimizer

**Found by** the client tester, a model. After a resume, a scheduler changed the groups of a wrapper such as Lookahead,
and the inner optimizer kept its restored rate.

**Cause.** `Optimizer.load_state_dict` replaces `state`, `param_groups` and the group dicts. The restore kept the groups'
identity only for the optimizer that it was loading, and never that of `state`. It also wrote the entries of
`state_dict["state"]` into the wrapper, although Lookahead returns those of its inner optimizer there.

**Fix.** The restore records the containers of every optimizer, and refills and rebinds them after the last
`load_state_dict`. A replacement stays if an unsaved attribute refers to it. An entry goes to the optimizer that has
loaded one with its keys.

An earlier attempt refilled them in `Optimizer.__setstate__`. That broke a subclass which reads its previous groups after
`super().load_state_dict`.

**Left.** [Containers that the inner optimizer has dropped](detached_wrapper_state_not_saved.md).

**Test.** `tests/unit/state/test_optimizer_wrappers.py`.

**Cost.** The restore of a state with an optimizer traverses its objects once more, without their data; not measured.
