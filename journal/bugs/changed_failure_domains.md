# Old objects were not moved when the failure domains changed

**Found by** the storage tester, a model. A job was resumed with five racks of two machines. It reported redundancy 2, and lost its
earlier output with two racks.

**Cause.** `StorageMap.get_redundancy` counted holders, not their domains.

**Fix.** It counts the domains that can be lost. An object with two fragments in one domain is therefore repaired like a damaged
one, and is not reused as the base of a delta.

**Test.** `test_objects_are_placed_again_when_the_failure_domains_change` in the simulator fails without it. The script needs [another setup](../listed-scripts.md) now, and then holds.

**Cost.** Each affected object is read and stored once more after such a change.
