"""How each type of value is split into parts, and built from them."""
