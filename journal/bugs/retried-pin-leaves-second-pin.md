# A pin that was sent again left a second pin

State: fixed

Cost: `PIN` takes a `TOKEN`, and the command between nodes has one more field

The independent review of the clients left it as a lead. Both clients send `PIN` again after a lost reply or `UNKNOWN`. Each
copy made a pin, and the client learned only the last one's id. The other held the horizon until it expired, for up to a day.

The clients now give `PIN` a token, whose hash is the pin's id, so nothing more is stored. A second copy joins the first's pin,
which keeps the older timestamp and the later expiry. Either reply is then true. With a node of 0.1.0 they leave the token out.

Pinning briefly and then renewing was rejected: it only shortens the stray pin's life, and costs every pin a second commit.

Tests: `tests/e2e/reads/test_resent_pins.py`, and `ClientTest.PinIsSentAgainUnderItsToken`.
