"""Times every command and tool against a yardstick."""
