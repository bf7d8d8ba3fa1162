# An empty certificate option turned TLS off

State: fixed

Cost: an empty `VARVE_TLS_CERT`, `VARVE_TLS_KEY`, `VARVE_TLS_CA` or `VARVE_NODE` is now an error

The independent review of limits and security gave `serve` an empty `--tls-cert`, and it served in plain text. The
options only had to be present, and `serve` took an empty name for no TLS.

No option but `--prefix` may now be empty ([more](empty-option-eats-next.md)). CLI11 takes an empty variable for an
unset one, so those that name TLS files or the cluster are checked apart.

Test: `test_an_empty_certificate_does_not_turn_tls_off` in `tests/e2e/operating/test_options.py`.
