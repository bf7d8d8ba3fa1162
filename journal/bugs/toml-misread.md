# The configuration file was not read as TOML

State: fixed

Cost: the build needs toml++, and text without quotes is now refused

The independent review of the command-line tools found that a `#` cut a quoted value short, that escapes stayed as
typed, and that the second of two equal keys was ignored, all with exit code 0.

CLI11's reader only splits lines. toml++ now parses the file, from its headers alone, and its values go to CLI11 as
words.

Tests: those of the file in `tests/e2e/operating/test_options.py`.
