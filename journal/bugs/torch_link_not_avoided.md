# A broken link that only `torch.distributed` uses livelocks a job that has spares

**Found by** the history tester, a model. Three ranks called `dist.all_reduce`, and the link between the machines of ranks 1 and 2 was cut. Despite a
spare, every recovery repeated the assignment: 11 failures in 126 s, and no step. No data is lost. 0.3.0 has it too.

**Cause.** The assignment avoided only the links of the exchange's hypercube, but a process group connects every pair of its ranks.

**Fix.** The assignment first replaces one endpoint of each broken link with spares, so that no pair of ranks has one. If spares are lacking, it
reorders the hypercube as before.

**Tests.** `test_link_that_only_torch_distributed_uses_is_avoided` and the rest of `tests/unit/failures/test_broken_links.py`. In a model with 3 to 7
machines and 1 to 3 cut links, 249 random clusters were blocked and had a working assignment. Before, 123 of them found none in 40 recoveries. Now all
find one in at most 3.

**Cost.** The leader does not know which groups a job has, so ranks move to spares even if a reordering would do. Those may be on a machine that has
failed before; an agent that was just evicted is not used. The search stops after 256 sets of endpoints, which is exhaustive for 7 links.
