# CONFIG SET of several pairs could apply in part

State: fixed

Cost: the peer protocol's command for settings holds a list

Known from the documents, and not shown on a cluster. Each pair was a command of its own, so a change of leader or a
deadline could fall between two.

They are now one command, which the leader applies to a copy of the settings.

Test: `test_several_settings_change_in_one_commit` in `tests/e2e/limits/test_long_commands.py` counts the commits.
