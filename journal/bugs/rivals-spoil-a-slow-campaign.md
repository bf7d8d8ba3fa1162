# On a slow MinIO, rivals spoiled a campaign that was about to win

State: fixed

Cost: up to three more reads in a contested campaign, beside others

**Found by** the simulator, in seeds 14005883 and 14006755 with `--failing-minio` at d774d786.

**How it showed.** With requests of 0.7 to 0.8 s, most nodes lost their links to the leader, and no other led within the promised time.

| Seed | Cause | Fix | A leader after |
| --- | --- | --- | --- |
| 14005883 | The candidate had to read the old leader's last records, so its start came just as another node's patience ended. That node had last looked for the start three requests before its own claim, and deposed the new leader. | `Campaign` looks for the rival's start again, beside its look for the claim. | 18 s, where 26.9 s had not been enough |
| 14006755 | A ballot and a handover crossed, and the successor's claim replaced the other's. The loser had stopped to read on. It then entered the runoff beside the reading of its own claim, which cost the winner its round, and a third node lost patience. | A campaign that goes on after reading checks its claim first. | 15 s, where 24.7 s had not been enough |

The last column is from the same schedules, with the fix switched on only once the store had become slow. Both changes only end a campaign sooner, so no proof rests on them.

**Tests.** `CampaignTest.SparesARivalThatHasStartedSinceTheLogWasRead` and `CampaignOnAReplacingStore.WritesNoDoorIfItsClaimWasReplacedWhileItReadOn`.
