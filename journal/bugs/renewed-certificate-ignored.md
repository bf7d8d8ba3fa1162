# A node kept its certificate after a renewal

State: fixed

Cost: three `stat` calls a second, on a node that has a certificate

A model-made test of operations found it. A certificate expired under running nodes, with a new one on disk, and no client could connect. A node read its files only at its start.

It now looks at them each second. If they have changed and pass the check that a start makes, new connections of clients and peers use them. Otherwise it warns, and keeps what it has,
which also covers a certificate that is written before its key. A reload on SIGHUP alone would have needed a hook in whatever renews the files.

A certificate that expires with no new one on disk now fails `/readyz`.

Test: `test_a_renewed_certificate_is_taken_up_unless_peers_would_refuse_it` in `tests/e2e/protocol/test_tls.py`.
