"""Online LDA and k-means on hashed text, whose components are written after the loop."""

import numpy as np
from project.regression import emit_values
from sklearn.cluster import MiniBatchKMeans
from sklearn.decomposition import LatentDirichletAllocation
from sklearn.feature_extraction.text import HashingVectorizer

import stepmark


def train(worker):
    vectorizer = HashingVectorizer(n_features=16, alternate_sign=False, norm=None)
    topics = LatentDirichletAllocation(2, total_samples=128, random_state=0)
    clusters = MiniBatchKMeans(2, random_state=0)
    loader = stepmark.Loader(stepmark.JsonlDataset("data/*.jsonl.gz"), batch_size=4)
    for batch in worker.steps({"topics": topics, "clusters": clusters}, loader):
        counts = vectorizer.transform(record["text"] for record in batch.records)
        clusters.partial_fit(topics.partial_fit(counts).transform(counts))
        emit_values(worker, batch.step, counts.nnz)
    np.save("result.npy", clusters.cluster_centers_ @ topics.components_)
