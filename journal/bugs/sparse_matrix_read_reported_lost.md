# Reading a constant SciPy object prevented every resume

- **Found by** the tester of the late fixes, a model.
- **Symptom.** After `matrix.max()` or `Delaunay.find_simplex`, a recovery exited 1 and named the constant.
- **Cause.** The first read fills an attribute, and SciPy does not use `cached_property` for it.
- **Fix.** The digest omits the format flags of sparse matrices, and the private caches of a matrix's linear operator,
  `BarycentricInterpolator` and `ShortTimeFFT`. `Delaunay`, `ConvexHull` and `Voronoi` return their caches, so the digest
  covers what a read would return, and a write to such an array is named. If a variable reaches data of the state, its
  caches count as before, because they depend on the step that filled them.
- **Still named, rightly.** A read that sorts a non-canonical sparse matrix in place. It changes the order of sums.
- **Still named, though constant.** The poles and roots of rational interpolators, `f`, `t` and
  `dual_win` of `ShortTimeFFT`, and the distributions of the `scipy.stats.Normal` family. The job can write to those
  caches, or their contents may select a formula. So is an array or `DataFrame` of which `state` holds a view, because
  a restore separates the two. Restoring the view needs the match of a constant's objects that
  [failed for instances](listed_constant_copied.md).
- **Also named, as in 0.3.0.** The client tester, a model, found `torch.distributions.Categorical`, which computes its
  probabilities lazily, and scikit-learn's `KNeighborsClassifier` and `KernelDensity`, whose trees count their calls. No fix
  was tried. `test_constant_distribution_is_not_named` is an expected failure.
- **No longer named.** An assignment to `has_sorted_indices` or `has_canonical_format` with no other change. It matters
  only if the assigned value or the previous one is false for the matrix.
- **Test.** The SciPy cases of `tests/unit/state/test_constants.py`. The script passes.
- **Cost.** Each process computes and keeps the lazy values that the job has not read. At first each snapshot did, which
  took 2.8 s for a `Delaunay` of 100,000 points (measured by a tester). A variable that reaches both a listed class and the state's data is digested twice.
