# One connection for each machine

## The problem

Every agent and storage node had a connection to every coordinator, and sent each its whole report 1.2 times a second.
Every launcher polled the leader, and asked the standbys too if the leader took more than 1 s. It then printed `electing a leader`.
