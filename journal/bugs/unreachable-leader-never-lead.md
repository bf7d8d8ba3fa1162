# A leader stayed for good if those who could not reach it might not lead

State: fixed

Cost: none

The independent review of clients' histories found it. Three of five nodes had `--never-lead` and lost their way to the
leader. It stayed, and logged nothing, though all could reach its other follower.

Only complainers were candidates. Live followers now are too, by the same findings as in [the bouncing
lead](lead-bounces-between-cut-nodes.md), and a leader that finds no better node says so.

`Succession.GoesToAContentFollowerIfNoComplainerMayLead` shows it.
