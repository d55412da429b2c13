"""The control record: one replicated register whose Paxos ballot is the job's generation."""
