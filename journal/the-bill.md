# The bill

The manual's [earlier bill](sizing.md#requests-and-the-bill) was calculated, and left out machines and traffic between zones. `bench/billed.py` counts the requests and that traffic.
