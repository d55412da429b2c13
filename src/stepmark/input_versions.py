"""The input versions of a new job. Agents need them too, and must not import NumPy with `data`."""

# Increment for a new rule once jobs of this version exist. Never change an existing rule.
LATEST_RULES_VERSION = 6
# Increment for any change that gives some dataset another order, block boundaries included.
LATEST_SAMPLER_VERSION = 2
