# P710: A follower that is two files behind inspects every file of the archive

**Found by** a developer, a model, by reading. It was not shown on a large archive.

**Symptom.** A follower lists the archive when the newest file does not follow its position, and once a minute. In a directory, that listing read the attributes of every file, and only then dropped the older names. A tester had measured 6 s for a listing of 345,000 files, which is eight days. After such a listing the follower is three files behind, so it would list again, and stay more than 6 s behind.

**Fix.** `DirectoryTarget.listFilesAfter` compares each name first. It still reads all names. An object store skips them by itself.

**Test.** `ArchivePipelineTest#listingOfTheNewestFilesInspectsNoOlderOne`.
