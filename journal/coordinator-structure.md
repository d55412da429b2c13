# The structure of the coordinator

## Problem

`Leader` is rebuilt in each generation, so longer-lived state had accumulated in a context whose fields any part could assign,
one from another thread. `Leader._write_record` passes the whole record through about ten updaters, and takes a new object for a
change. Five files assign `running_generation`. Moving coordinators, finishing an open attempt and resizing all add to that function.

## State by lifetime

[The protocol reference](../docs/internals/protocol.md#owners-of-the-coordinators-state) lists the owners.

| Option | Result |
|---|---|
| Pass each object explicitly | Not built: nearly every part needs the registry, the configuration and the event log. |
| Give the failure history and the absence times to `LeaderTerm` | Not built: they outlast a term today, so timeouts would change. |
| **A context of final attributes, each of which owns its fields** | Chosen. 40 simulator seeds log the same events as before. |

The appointment of coordinators belongs in `LeaderTerm`, and a pre-vote in `Handover`.

## Sections of the record

| Section | Writer | Reads |
|---|---|---|
| `launch`: worker count, options, outcome, `running_generation` | `LaunchWriter` | The leader's decision, and then `IndexChanges` |
| `index`: checkpoints, output, attempts, archive | `IndexWriter` | The new launch section |
| `membership`: voters, parity, drains, names | `MembershipWriter` | The committed record, and for drains the new index |
| `diagnostics`: failures, speeds, timeline | `DiagnosticsWriter` | `IndexChanges` |

A writer returns only its section, and a record is proposed if its value differs. The `Proposer` writes the remaining fields. It
also still resets the attempts in a write-back, and names new storage nodes. Formats 1 to 5 are converted once, in `quorum/compat`.
The same change merges the two task schedulers, their halves in the agent and the backoff formulas, and ends the assignments to the
`Proposer`'s fields from outside.

### What failed

- **Four independent writers.** A rollback sets the outcome, and a held commit clears `running_generation`, in the same write. So
  the launch writer runs before and after the index writer. An adopted attempt or a resize would be another field of `IndexChanges`.
- **Comparing values alone.** A membership change asked for a write by copying the record, and the archive tested identity to
  decide when to list its sources. The second changed 3 simulator seeds until it compared values too.
- **Trusting mypy with the move.** It does not check the keywords of `msgspec.structs.replace`, so two calls that named a moved
  field failed only in the simulator.

### Checks

With an earlier revision, 56 seeds of all the simulator's fault families logged the same events as without the sections. The final
one passes the simulator's suite, and resumes the stored jobs of formats 1 to 5.
