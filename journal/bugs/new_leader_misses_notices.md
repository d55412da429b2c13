# A coordinator that had just started led without knowing the notices

**Found by** the simulator's reclaim seeds. It was not reproduced on real processes.

**Symptom.** For up to one poll interval, which is 2.5 s in a large job, the new leader showed a redundancy that the job would not have, and gave the signalled machines their votes back.

**Cause.** A notice that stops the job is not in the record. It reached coordinators only with the launchers' polls, and the relays' reports let a coordinator win an election before that.

**Fix.** The relay adds the notice to every report. It then also reaches a leader that is too slow for a new connection's handshake. It costs about 100 bytes in each report of a signalled machine.

**Test.** `test_new_leader_learns_of_a_notice_before_the_launchers_poll_it`.
