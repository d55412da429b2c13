# `export --overwrite` needed room for three exports

**Found by** the tester of these fixes, a model. It failed on a disk with room for 2.4, where 0.5.0 succeeded.

**Cause.** [The new overwrite](overwrite_deletes_manifest_first.md) copied each staged file while the old one still existed.

**Fix.** A directory gets a hard link instead of the copy.

**Test.** `test_overwrite_needs_room_for_only_two_exports`.

**Cost.** A store without hard links still needs the room.
