# Keys that are objects, after a change of the code

## Problem

An item under an enumeration member, an instance or a parameter has an origin such as `totals[('instance', 3)]`, with
the key's node index. A member of a set has its position. Changed code can give either to another object.
With two dataclass keys in reversed order, aliases of the items silently got 12 and 21 for 3 and 30. After a member
was added to a set of frozen dataclasses, the restore overwrote the names `a, b, c` with `b, c, c`.

## Options

| Option | Result |
|---|---|
| Compare each enumeration member, and create new objects after a shift (before) | Wrong for any other key. It refused an optimizer of a 0.2.0 snapshot whose key had another index in this release. |
| One digest of all keys; any difference creates new objects | Not built. Never wrong, but it names or refuses jobs that only added an unrelated entry. |
| Put a key's name or fields into the origin | Not built. It changes exports and digests, and a key with a start time in a field would not be found by an unchanged job. |
| **Store a second, portable path for each such origin** | Used only if the program has changed. Exact for all five kinds of key in the test. |

A key's portable name is its own key path if the state holds it elsewhere, and otherwise a digest of its class and
fields, without array data. Keys with equal names have none. Their items get new objects and the aliases are named; an
object that a restore cannot create is refused. The table is encoded once, before the first step, and is empty in a
state without such keys. A snapshot only copies it.

The merge of changed settings compares keys by their outlines, which are equal for parameters. It took them for one
key, and now refuses a change of such a dict.

## Snapshots of the releases

They have no table, so it is inferred from the key under which each item is now. That is used only if the item has
kept its key and the keys their order. An unchanged program with equal indexes keeps the saved origins.

The items of a list are still matched by index, so code that reorders a list exchanges their values.
