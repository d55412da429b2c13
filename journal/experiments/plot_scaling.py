"""Draws journal/scaling.svg from journal/earlier-measurements.md. Needs matplotlib."""

import matplotlib.pyplot as plt

# Workers, C, the half-width of its 95% interval, and L, in seconds.
SERIES = {
    "Colocated storage": [(16, 2.62, 0.30, 11.4), (64, 1.99, 0.25, 11.4), (512, 1.67, 0.38, 12.0)],
    "Dedicated storage": [(16, 0.60, 0.16, 9.9), (512, 0.23, 0.58, 17.3)],
    "PyTorch, dedicated stores": [(16, 0.98, 0.36, 10.5)],
}

if __name__ == "__main__":
    plt.rcParams["svg.fonttype"] = "none"
    figure, (cost, latency) = plt.subplots(1, 2, figsize=(9, 3.4), layout="constrained")
    for label, points in SERIES.items():
        workers, costs, errors, latencies = zip(*points, strict=True)
        cost.errorbar(workers, costs, errors, marker="o", capsize=3, label=label)
        latency.plot(workers, latencies, marker="o", label=label)
    for axes, title in ((cost, "Checkpoint cost C, s"), (latency, "Paced commit latency L, s")):
        axes.set(xscale="log", xlabel="Workers of 400 MB", title=title, ylim=(0, None))
        axes.set_xticks([16, 64, 512], labels=["16", "64", "512"])
        axes.minorticks_off()
    latency.legend(loc="lower right", frameon=False)
    figure.savefig("journal/scaling.svg", metadata={"Date": None, "Creator": None})
