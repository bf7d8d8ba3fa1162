# A start that was passed over could be taken for a rollback

State: fixed

Cost: a few more gets before a true rollback is reported

**Found by** a model-made review, from reading. A unit test showed it. It has not been shown on real processes.

**How it would show.** A node exits with "the store has lost records", though nothing is lost. It takes a record that lands after one candidate has sealed its epoch, a second candidate that passes over that start and keeps the record, and a node whose note still names the record once it is collected.

**Cause.** `IsLeftOutBySeal` took the first start after an epoch for the one that sealed it.

**Fix.** It reads on, up to a start that follows a later epoch. A record is lost only if all of them leave it out. Tracing back from the newest start would cost a get for each leader since the note.

**Test.** `Rollback.IsNotSuspectedOfARecordThatOnlyAStartWhichWasPassedOverLeftOut`.
