# A slow reader that shrank its buffer after connecting is still sometimes reset

State: open

Cost: none yet

**Found by** the review of the fix for a resting reader.

**How it shows.** Of 200 clients that set `SO_RCVBUF` to 8 KiB after connecting, rested, and then read 1,500 bytes every 2 s, 2 were reset.

**Cause,** from `ss` and the code. While the resend timer is backed off, `SilenceOf` takes a sending in the same tick as the client's last
packet for an unanswered one. The next resend is over 6 s away.

**Not yet tried.** Counting no silence in that state until the kernel has resent something.

**Test.** None yet. It shows only by chance.
