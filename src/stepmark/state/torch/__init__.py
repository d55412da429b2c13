"""The state of PyTorch objects. Importing this package does not import torch."""
