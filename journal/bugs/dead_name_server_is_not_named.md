# `status` did not name a dead name server

- **Found by** the network tester, a model.
- **Symptom.** Five machines had names, and their name server dropped all queries. The job ran on until an agent, a relay or the leader was killed, or a machine got a notice.
  It then stayed `recovering`, and only 2 of 16 statuses in 150 s had a message. After a restart of all machines, `status` said only `waiting for storage nodes`.
- **Cause.** Addresses are cached by process. A new one waits 10 s for each lookup, and reports nothing until its whole restore has failed. A relay that finds no coordinator cannot report at all.
- **Fix.** A coordinator looks up the names of the first `--join` hosts every 5 s. While no server answers, its status says so, also before a recovery needs one.
  A name without a record does not count, because that of a machine that is down may have none.
- **Test.** `test_status_names_a_dead_name_server`. On real processes, the message appeared within 22 s.
- **Cost.** For each coordinator, one lookup of each such name every 5 s.
- **Left.** The recovery still waits for the server. A failure that affects only other machines or names shows in their logs, and in the status only after a restore has failed.
- **Considered for the wait.** A file of addresses on each machine would serve only the names that this machine has looked up, and a spare has looked up few of the holders.
  A complete fix sends each machine's numeric address beside its name, in every message that has an address. That changes the protocol, and the address that the leader sees may be wrong behind a NAT. Neither was built.
  `test_restarted_process_knows_an_address_while_no_name_server_answers` is expected to fail.
