"""What a library that looks for a single primary makes of the nodes."""

import pytest


@pytest.mark.xfail(strict=True, reason="journal/bugs/glide-refuses-several-addresses.md")
def test_only_one_node_says_that_it_is_the_primary(start_cluster):
    assert [node.info()["role"] for node in start_cluster(2).nodes].count("master") == 1
