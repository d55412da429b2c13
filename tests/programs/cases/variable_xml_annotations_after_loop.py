"""A conversion job adds each record to an XML tree, which is written after the loop."""

# changed_names = ["images", "root"]

from xml.etree import ElementTree

from project.regression import emit_values

import stepmark


def train(worker):
    root = ElementTree.Element("dataset")
    images = ElementTree.SubElement(root, "images")
    state = {"record_count": 0}
    loader = stepmark.Loader(stepmark.JsonlDataset("data/shard-0.jsonl"), batch_size=1)
    for batch in worker.steps(state, loader):
        for record in batch.records:
            ElementTree.SubElement(images, "image", id=str(record["id"])).text = record["text"]
            state["record_count"] += 1
        emit_values(worker, state["record_count"])
    ElementTree.ElementTree(root).write("result.xml")
