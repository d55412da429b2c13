Status: fixed for PyTorch's builtin functions, and open for the other cases

# Common submodules that a step adds cannot be resumed

**Found by** the library tester, a model. Each case is reported at the snapshot, and release 0.5.0 refused all of them too.

| A step adds | Cause | Status |
|---|---|---|
| `nn.TransformerEncoderLayer(activation="gelu")`, or a module that holds `torch.sin` | Only Python functions of libraries were saved by name. | Fixed |
| A module that holds a method of an initial module | Only methods of added modules are saved. | Open |
| A PEFT adapter | Not examined | Open |
| A copy of a `transformers` block after a pass with `output_hidden_states` | Its `output_capturing_hook` becomes a placeholder. | Open |
| A `LlamaDecoderLayer` | `_kernel_funcs` holds unregistered modules of a local class, so the snapshot fails. | Open |

**Fix.** PyTorch's builtin functions are saved by name too. No fix was tried for the other cases.

**Cost.** An archive that names such a function needs `--trust-archive`, like one with any other function of a library.

**Tests.** The case `add_layers_with_builtin_functions`. The script holds. `test_added_submodule_may_hold_a_method_of_an_initial_one` is expected to fail.
