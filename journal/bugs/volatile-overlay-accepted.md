# An overlay that ignores syncs was accepted

State: fixed

A model-made test of power cuts found it. Every overlay counted as safe, but with the option `volatile` an `fsync` does nothing. Such a mount is now refused.

**Test.** `Mount.AnOverlayMustSync`.
