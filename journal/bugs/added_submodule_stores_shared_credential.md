# A submodule that a step added stored the credentials of a shared configuration

**Found by** the tester of the adapters, a model. A step appended `Block(config)` to a model whose first block had the same `config`. Its unchanged `api_key`
was then in every checkpoint, without a warning. No release had this bug.

**Cause.** Added submodules are saved before the attribute tables, which alone omitted the unchanged fields and the credentials of an initial object.

**Fix.** An added submodule selects the fields of such an object as a table does. A step's `deepcopy` of a block also stored `config.client.api_key`,
so a credential in any new object that the submodule reaches now becomes a placeholder.

**Tests.** `test_added_submodule_stores_only_the_changed_fields_of_a_shared_object`, and `test_added_submodule_stores_no_credential_of_a_new_nested_object`.

**Cost.** One comparison of that object's fields, which the table then skips.
