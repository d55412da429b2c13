"""The state holds the attribute dicts of a scaler and of an incremental PCA."""

# changed_names = ["pca", "scaler"]

from project.regression import create_loader, emit_values
from sklearn.decomposition import IncrementalPCA
from sklearn.preprocessing import StandardScaler


def train(worker):
    scaler, pca = StandardScaler(), IncrementalPCA(n_components=2)
    for batch in worker.steps({"scaler": vars(scaler), "pca": vars(pca)}, create_loader()):
        pca.partial_fit(scaler.partial_fit(batch.records).transform(batch.records))
        emit_values(worker, batch.step, pca.explained_variance_)
