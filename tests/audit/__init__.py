"""A black-box audit of the promises in the user docs. See docs/testing.md."""
