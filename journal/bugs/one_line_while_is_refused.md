Status: fixed

# A `while` loop over `next(steps)` on one line was refused as reading ahead

**Found by** the library tester, a model, with `while (step := next(steps, None)) is not None: total += step`. Release 0.5.0 refuses it too.

**Cause.** [The check](collected_range.md) waits for a line event between two requests. Python compiles a second copy of the condition after the body, and reaches it without one.

**Fix.** The loop is accepted if the second request comes from another instruction with the first one's source position. Tracing each instruction was rejected: it would accept `next(steps), next(steps)`.

**Test.** `test_while_statement_on_one_line_is_refused_only_if_it_reads_ahead`.

**Cost.** Such a loop that only collects the steps is no longer detected, like one on several lines.
