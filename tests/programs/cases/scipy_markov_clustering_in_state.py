"""Markov clustering expands, inflates and prunes a sparse matrix in the state."""

from project.regression import emit_values
from scipy import sparse


def train(worker):
    state = {"flow": sparse.csr_matrix(sparse.random(20, 20, 0.2, random_state=0) + sparse.eye(20))}
    for _ in worker.steps(state, range(32)):
        flow = (state["flow"] @ state["flow"]).power(1.1)
        flow = flow.multiply(1 / flow.sum(0)).tocsr()
        flow.data[flow.data < 1e-4] = 0
        flow.eliminate_zeros()
        state["flow"] = flow
        emit_values(worker, flow.nnz, flow.data[:3])
