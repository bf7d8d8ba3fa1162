# A slow reader that shrank its buffer after connecting was still sometimes reset

State: fixed

Cost: while such a reader's resend timer is backed off, a cut is noticed only after the next resend, which can be 2 min away

**Found by** the review of the fix for a resting reader.

**How it shows.** Of 200 clients that set `SO_RCVBUF` to 8 KiB after connecting, rested, and then read 1,500 bytes every 2 s, 2 were reset.

**Cause,** from `ss` and the code. While the resend timer is backed off, `SilenceOf` took a sending in the same tick as the client's last
packet for an unanswered one. The next resend was over 6 s away.

**Fix.** In that state silence starts only with a resend that the kernel has counted, and that is later than the client's last packet.
Linux's `tcp_retransmit_timer` raises `tcpi_retransmits` each time that it fires with the window open, even if the resend finds no route,
so a real cut is still seen. That count alone was the first idea. It would still take a resend that is answered in its own tick for an unanswered one.

In four runs of the 200 clients, 18 were reset before the fix and none after it.

**Tests.** `BackedOffSilence.*` in `tests/net/tcp_state_test.cc` judge such states with no socket. The two about a start fail without the fix.
