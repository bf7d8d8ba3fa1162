# Review of `durability deputies`

A model-made review, on real processes.
