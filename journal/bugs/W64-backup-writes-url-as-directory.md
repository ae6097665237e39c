# W64: `backup s3://HOST/nightly` reports success and writes a local directory

**Found by** a trial of 0.7.0 as a new user, by a model. **Fixed.**

picocli converts an argument with `Path.of`, which reads `s3://HOST/nightly` as the relative path `s3:/HOST/nightly`. The backup was
complete, but on the machine whose loss it was meant to survive. `export`, `get --output-file`, `node init` and `security init` had the same fault.

| Option | Result |
|---|---|
| A check in `backup` | Rejected: over 20 arguments name a file, and each new one would need it |
| A list of known schemes | Rejected: the next scheme, and `scp`'s `HOST:/path`, would pass |
| Refuse any colon | Rejected: `backups/2027-01-09T12:00:00` is a common name |
| One converter for the type `Path`, which refuses a first segment that ends with a colon | Built, as `LocalPaths`. It also covers a node's configuration file |

An independent tester, a model, then ran `backup user@HOST:backups` and `backup s3:bucket/nightly`, the forms of `scp` and `rclone`. Both still wrote a local
directory. The rule is now that of `scp`, a colon before the first slash, except between the hours and minutes of a time.

Two options were strings, so that `-` could mean standard input, and would have bypassed the converter. They are paths now, and
`LocalPathsTest#declaresEveryFileArgumentAsPath` walks the command tree to keep it so. Addresses (`--endpoints`, `--join`) already refused URLs.
