# H965: `promote` waits for a read-only or full archive, and exits with 1

**Found by** a model, by reading the fix of [W923](L920-holes-in-the-promotion-mark.md). **Fixed.**

**Symptom.** If the archive's directory was immutable, read-only in a locale other than English, or on a full disk, `promote` waited `--retry-timeout` before the cluster served. It then waited as long again, and exited with 1. The full disk also left the old primary without a mark.

**Cause.** Java has an exception class for `EACCES`, but reports `EROFS`, `EPERM`, `ENOSPC` and `EIO` only in a localized message, and the code matched one English text. Since [P924](L920-holes-in-the-promotion-mark.md), the mark has content, which needs a free block.

**Fix.** After a failed write, the target itself says whether this process may write: a directory through `access(2)`, and an object store through status 403. A mark whose content is refused is written empty. It fences the primary like any other, but proves no timestamp, so a later `fence` exits with 1.

| Rejected rule | Why |
|---|---|
| Treat every failure alike | A standby with read-only access, which the manual permits, would serve a minute later, and always exit with 1 |
| A readable archive that fails three writes is read-only | A few seconds of `EIO` would end in exit code 0 without a mark, which is W923 again |

**Result.** On real processes with `--retry-timeout 15s`, an immutable directory took 35 s and exit code 1 under the old rule. It now takes 5 s and exit code 0. A full tmpfs takes 4 s, and gets its mark.

**Cost.** A file system that reports write access and then refuses even an empty file, such as one without free inodes, still delays the promotion by `--retry-timeout`. The cluster then serves, and the command exits with 1.

**Tests.** `ArchiveTest#promotionDoesNotWaitForAReadOnlyArchiveInAnyLanguage` and `#fullDiskGetsAnEmptyMarkThatProvesNoTimestamp`.
