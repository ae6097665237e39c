# P1030, H1031: holes in the fixes of the backup's metrics and of malformed replies

**Found by** an independent tester, a model, on real processes, while it attacked the fixes of [P967](P967-lag-metrics-ignore-the-lead.md) and [H966](H966-malformed-reply-ends-the-backup.md). **Fixed.**

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| P1030 | With timestamps 8 h ahead, a backup that restarted on a full archive disk reported an end 8 h in the future | It knew the correction only after it had written the history to the archive | It reads the correction from the archive before its first listing, and takes the cluster's before any write |
| H1031 | A truncated 404 for `archive.json` ended a backup at its first start | The SDK ignores the truncation of an error's body, so the reply lost its code `NoSuchKey` | The body of a 404 for a `GET` is read first, and its truncation is an outage |

Treating every 404 without a code as an outage was rejected, since a wrong endpoint would then be retried without end.

**Cost.** One more read of the archive whenever the backup opens its feed.

**Tests.** `ArchiveTest#backupKnowsTheLeadWithoutAnyWriteToTheArchive` and `S3MalformedReplyTest#onlyATruncatedNotFoundIsAnOutage`.
