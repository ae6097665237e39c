# A store knows its blob files

## Problem

A review deleted the blob files of one node after another, and let each node scrub in between. Only 2 or 3 of 6 shards were repaired
each time, `status` found no problem, and after the third node three shards were unreadable. There were three causes:

- The next file number came from the directory. The first repair created a file with the missing file's number, which then passed every check.
- The scrubber took a file's size from the file, so it checked a truncated one only up to its new end.
- Reads and the scrubber used an open descriptor, which outlives the file's name.

## Options

Only the first was built.

| Option | Verdict |
|---|---|
| A manifest file, replaced before each drain, and rebuilt from the rows whenever it does not match | Chosen. One scan serves the upgrade, a damaged manifest and a lost file, and names exactly the groups that have lost a blob |
| Rows in RocksDB | A repair copies only the rows of groups, and the metadata table becomes durable after the data table |
| The groups of each file in the manifest | Saves the scan, but would also erase groups whose blobs in that file are dead. An upgrade needs the scan anyway |
| Treat an unlinked file as damage of its groups | Its bytes are still readable, so copying them costs no replica |

The scan blocks the start, for a time that grows with the rows. It was not measured on a large store. A missing file stays listed until a
start finds no row that refers to it, so a repair is followed by one more scan.

## A crash loop

Each start replayed the log and copied its values, and a file of copies got its name once it was full. No row ever referred to it, but only a flush
collected: 65 MiB more per start. A file now gets its name at the drain, and a start deletes the others. With 100 MB on a 1 GiB disk,
813 MiB were available after each of 20 restarts. The collector now also runs from the start.

## Results, and a wrong guess

The review's scripts now find 6 of 6 shards on each node, for deleted and for truncated files.

The simulation gained both faults, and at first **passed 500 seeds on the old code too**. Its final comparison of the replicas made the nodes find
and repair the loss. It now first reads every value from a copy of each disk; the old code then failed 3 of 400 seeds, and the new code none.

## Open

- A store that already reused a number under release 0.2.0 is found at the upgrade only if a row points beyond the end of the new file.
  Otherwise a read finds it, or the replica comparison once that file has been collected, which expiry forces every 12 days.
- Each file whose index is lost costs one scan of all rows, in the background.
