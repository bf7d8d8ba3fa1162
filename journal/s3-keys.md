# Keys for S3 that expire

## The problem

Keys came only from variables, and each channel had its own copy. A role's key lasts from 15 minutes to 12 hours, so every node had
to restart that often, and one that was late stopped for 15 s.

## A library, or by hand

| Option | Cost | |
| --- | --- | --- |
| `aws-sdk-cpp` | Not in Debian 12, and far larger than the store's own code | No |
| `aws-c-auth` | Not in Debian 12. It brings five more libraries, with a second event loop and HTTP client. | No |
| By hand, over libcurl, nlohmann and pugixml | About 800 lines in `src/store/s3/keys` | Chosen |

Boost's INI reader has no nested settings, which AWS's `services` sections use, so the profile reader is our own too.

## Checked against botocore

The order of the sources, the variables' names, the hosts allowed for a container, the calls of IMDSv2, the output of
`credential_process`, the profiles' sections, and the FIPS and dual-stack names of S3 and STS were read from botocore's source and
endpoint tests, at commit d5523f5a7. Nothing was sent to AWS. Varve differs on purpose here:

| botocore | Varve | Why |
| --- | --- | --- |
| Asks the instance's endpoint whenever nothing else is set | Only when chosen | A forgotten variable should fail at once, and not act as the machine. |
| Falls back to IMDSv1 | Does not | Every instance has version 2. |
| Renews 5 to 60 minutes before the expiry, on the thread of a request | On its own thread, after half of what is left, or 10 minutes | No commit waits for STS. Halving also suits a source that repeats its key until shortly before the end. The cap covers a slow clock. |
| Waits 1 to 10 minutes after a failure | 10 s at most | A node without a key is an outage, and a cluster has few nodes. |
| Takes a profile's region beside a key in variables | Reads no profile then | A file in `~/.aws` must not move a running cluster's endpoint at an upgrade. |
| Repeats a program's standard error | Drops it | It may hold secrets. |
| Assumes roles, and signs on | Refuses such a profile | `credential_process` covers both. Passing over it would act as somebody else. |

## Decisions

- **The store judges a key, and the local clock does not.** A key that seems to have expired is still used, since the clock may be wrong.
- **A rejected request goes again outside its count of attempts, even a claim.** Rule L8 sends a claim once because it must take effect
  at most once, and a rejected one took no effect.
- **`ExpiredToken` alone is not enough.** A rotated key gives `InvalidAccessKeyId` or `SignatureDoesNotMatch`. MinIO's admin API gives its
  errors as JSON, and without reading those an expired key looked like a missing permission. A `HEAD` has no body, but a look already
  follows an unexplained refusal with a get.
- **The keeper does not use the channels' HTTP loop.** That is tied to the store's addresses and proxy, and a program must be waited for anyway.

## Ceph's gateway

Debian 12's Ceph 16.2.15 starts on loopback, with one monitor and one OSD of 3 GB in memory. `init` passed its trial there. Nine files of the end-to-end tests were run against it in
MinIO's place: commands, transactions, pins, deputies, cold starts, backups, operating, and the Python client's failures.

| Run | Result |
| --- | --- |
| All 150 tests | 149 passed, and the run was stopped at 280 s with one unfinished. Which one was not recorded. |
| The same again, on the same OSD | 145 passed. Five tests of backups failed once the OSD was full, when the gateway stopped answering even gets. |

So a full Ceph shows as an outage, and not as `FULL`. An OSD in memory says nothing of syncs, and Ceph is not in CI.

## In detail, at commit dd5d5e05

### Renewal

| When | A process |
| --- | --- |
| Half of the key's remaining life has passed, or 10 minutes | Asks the source again, in the background. Token files are read afresh each time. |
| That fails | Warns, goes on with the key that it has, and tries again within 10 s |
| The store says that the key is wrong or has expired | Asks the source at once, though at most once a second, and sends the request again with the new key. So a key that you replace in a profile's file is taken up when the old one stops working. |
| It has no key yet, and the source is away or its program fails | Treats that as an outage of the store: a node waits, and logs why |
| It has no key yet, and the source refuses | Treats that as [a refused key](s3-addresses.md#s3) |

`varve_store_key_renewals` counts new keys, and `varve_store_key_failures` the failures of the source. Alert on the second, which rises
well before the key runs out. A key in variables changes only with a restart, so use another source for one that expires.

### Profiles

The profile is `AWS_PROFILE`, or else `default`. Its files are `AWS_CONFIG_FILE` and `AWS_SHARED_CREDENTIALS_FILE`, or else
`~/.aws/config` and `~/.aws/credentials`. The packaged service cannot see `/home`, so set those variables for it.

With a key in variables, no profile is read. Otherwise these settings stand in for their variables where those are unset: `region`,
`ca_bundle`, `endpoint_url` (also under `s3` and `sts` in a `services` section), `ignore_configured_endpoint_urls`, `use_fips_endpoint`,
`use_dualstack_endpoint`, `web_identity_token_file`, `role_arn` and `role_session_name`.

`credential_process` is run by `/bin/sh`, with no input, and has a minute to print its key. Its standard error is dropped, since it may hold secrets.
A profile for single sign-on, or one that assumes a role with another key, is refused. Reach it through the AWS command line:

```ini
[profile varve]
credential_process = aws configure export-credentials --profile my-sso-profile
```
