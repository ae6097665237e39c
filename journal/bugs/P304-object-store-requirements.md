# P304: An AWS profile with a role, or a store that demands checksums, fails every backup

**Found by** an independent tester, a model.

**Symptom.** With `role_arn` in the profile, the command said that the `sts` module must be on the class path. A mock that demands a checksum, as Object Lock does, refused the first upload. Each showed in 2 of 2 runs; no real store was used.

**Cause.** `cli/pom.xml` lacks the SDK's `sts` module, and `S3Target` sets `RequestChecksumCalculation.WHEN_REQUIRED`.

**Fix.** The command includes the `sts` module, and each upload and part has a `Content-MD5`. That header was chosen over the SDK's trailing CRC, which many stores lack. Only mocks and SeaweedFS have been tried.

**Cost.** One more library, and one MD5 pass over each uploaded byte. A role makes the SDK contact AWS's token service, unless `AWS_ENDPOINT_URL_STS` names another.

**Test.** `S3ChecksumTest`, whose mock also acts as the token service.
