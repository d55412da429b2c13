"""Raw memory: copies by address, and the kernel's record of writes."""
