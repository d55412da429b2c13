"""One writer for each section of the control record. See journal/coordinator-structure.md."""
