# Limits and fallbacks in `state/`

Each size limit, unknown type, suppressed exception and fallback in `state/`, apart from `variables/`,
found by reading every file. [attributes.md](attributes.md) has the design behind the first table.

## Removed

| Where | What passed unchecked | Now |
|---|---|---|
| `library_objects` | An object that reaches over 5,000 others, unless 90% are containers | No limit |
| `settings` | A changed scalar after the first 65,536, or in a container of over 1,000 items | No limit |
| `settings` | A changed length, key, type, set, `Path`, enumeration or dtype | Applied, or refused by key path |
| `settings` | A new learning rate under a warm-up from 0 | Applied at once, or refused |
| `callables` | A scheduler's functions after the 64th of a list | No limit |
| `paths` | 16 visits inside modules left none for a container's own key path | Counted separately |
| Attributes | All changes of an object that holds a file, an iterator or a new unsupported value | Compared after `load_state_dict`, and named |
| Attributes | An unsaved value in a module with `get_extra_state` | Named, unless `set_extra_state` assigns it |
| Attributes | A library object that held only data at first, and later a lock | A placeholder, whose use is refused by name |
| Attributes | Any private name that a method of PyTorch assigns; an optimizer's `defaults` | Saved, except for a table of names |
| `graph` | The attributes of a buffer, or of a tensor outside a module | Saved |
| `instances` | A field that a step deleted came back | Deleted |
| `instances` | A new instance of a `deque` subclass lost `maxlen` | Saved |
| `instances` | A C class in the package of a module's class counted as its attributes alone | A reference, which the check of the variables digests |
| `containers` | A `default_factory` with state, such as `itertools.count().__next__` | Named |
| `graph` | What the `state_dict` of a library's loader omits: a dataset's generator, a shuffle buffer | The loader is named. It applies a `state_dict` at its next iteration, so a comparison of its attributes would fail after every correct load, and a digest of its dataset would lengthen the pause. |
| `migration` | A new initial value beyond the limits of a 0.2.0 snapshot | [Refused by key path](upgraded-programs.md#settings-beyond-the-size-limits) |

## Kept

| Where | Limit or fallback | Why it is safe |
|---|---|---|
| `packing` | Packs from 1,001 items, unless half are objects; catches `OverflowError` and `UnicodeEncodeError`; reads reference counts | It chooses between two encodings of the same value |
| `graph` | An unknown type, or `RecursionError`, in the state | `UsageError`, with the key path for a type |
| `graph` | The same in an attribute | An initial object is digested and named if it changes. A new one gets a placeholder, or is named. |
| `graph` | A restore's target skips unsupported values | The restore replaces them, or the next snapshot refuses them |
| `library_objects` | A list of packages whose objects are resources | It only excludes objects, which then count as unknown types |
| `reductions` | A list of constructors; catches `TypeError` and `ValueError` | Any other value is an unknown type |
| `reductions` | Omits pandas' `_cache` and `_readonly` | They hold no data of the table |
| `paths` | Follows 16 key paths to one container | The first one is the origin. A replacement at a later one is refused. |
| `builder` | A missing class, or an unsaved key | A placeholder, whose use is refused by name |
| `builder`, `regions`, `codecs` | An initial object of another type, shape or `maxlen` is replaced, not refilled | The state gets the saved value, and a variable that refers to the initial one is named |
| `containers` | A namedtuple class that cannot be found is recreated | A local one with methods is refused at the snapshot |
| `containers` | A nested `default_factory` is derived from the outer one | The snapshot compares their code first |
| `placeholders` | A `Future` comes back finished | Its result is a placeholder |
| `set_layout`, `interpreter` | Raw reads and writes | Only on verified interpreters. Others refuse sets. |
| `generators` | A `pool_size` over 1,024, or a position out of range | `CorruptionError` |
| `jax_values` | A missing CPU device becomes the default one | The data is the same |
| `dtypes`, `tensors`, `dtensors`, `sharding` | An unknown dtype, device, layout, placement or mesh; `overlap_with_ddp` | Refused |
| `modules` | Skips `load_state_dict` | Only if each entry is a tensor that is already restored, and no load code is the user's |
| `fingerprints` | Suppresses an error of `tell()` | The file then counts as changed |
| `ranges` | `describe_array` suppresses `UnsupportedValueError` | The array is then not refilled, or is digested by its contents |
| `ranges`, `capture`, `digests` | Sizes of blocks, copies, anchors and caches | They decide the layout and the threads. Every byte is copied or hashed. |
| `write_tracking` | Suppresses an error when it unregisters freed memory; splits reads | Any doubt about a page counts as a write |
| `export` | An integer of 4,096 bits or more is hexadecimal; an unknown dtype is bytes | Both are lossless |

## Kept, and not verified

None of these depends on a size. A resume's verification of steps is their only check.

| Case | Why it stays |
|---|---|
| The order of a set whose members hash by address | It differs between two runs without a failure too |
| An iterator that `load_state_dict` or `set_extra_state` replaces | It cannot be read, and the author's code has positioned it |
| A hook that the first step after a resume installs again is compared by its code and scalars | Its other values belong to the new process |
| The names in `_EXCLUDED_NAMES` and `_EXCLUDED_PREFIXES` | They are PyTorch's caches and hooks. The DDP, FSDP2, ZeRO and compiled programs resume identically. |
| A snapshot of 0.2.0 has all attributes of its modules | It resumes to the same bits as in that release |
