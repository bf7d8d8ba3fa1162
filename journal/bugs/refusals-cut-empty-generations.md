# With a tiny ingest, refusals alone could keep it full

State: fixed

Cost: none.

**Found by** seed 11014844, in which a steady leader admitted no commit for 60 s, and wrote eight roots a second.

**Cause.** Its limit on a generation was 2 KB, and an empty one is larger. So any batch with a verdict brought a cut, even if that was a refusal.
Two empty generations filled ingest, which brought more refusals. This was read from the seed's settings and the code, and the seed's own course
was not run again with the fix. The real limit is 256 MiB, so no user could meet it.

**Fix.** A generation is cut early only if it has rows.

**Test.** `HeavyWriter.CutsNoGenerationEarlyThatHasNoRows`
