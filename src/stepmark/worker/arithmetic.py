"""Fingerprints the floating-point kernels that the libraries select for this processor.

Processor models that give the same bits have the same fingerprint, and may share a job.
"""

import sys

import numpy as np
import xxhash

# Long enough for blocked kernels, and no multiple of a vector width.
_SHAPE = (33, 601)


def compute_arithmetic_digest() -> str:
    hasher = xxhash.xxh3_64()
    values = (np.arange(np.prod(_SHAPE)) ** 2 % 1009 + 1).reshape(_SHAPE) / 1013
    for matrix in (values, values.astype(np.float32)):
        results = [matrix @ matrix.T.copy(), matrix @ matrix[0], matrix.sum(1)]
        results += [function(matrix) for function in (np.exp, np.log, np.tanh, np.sin)]
        if torch := sys.modules.get("torch"):
            tensor = torch.from_numpy(matrix)
            tensors = (tensor @ tensor.T, tensor.sum(1), tensor.exp(), tensor.softmax(1))
            results += [result.numpy() for result in tensors]
        for result in results:
            hasher.update(result.tobytes())
    return hasher.hexdigest()
