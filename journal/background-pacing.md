# Background work yields to saves

**Questions for real machines.** Which threads take the cores when a zone returns, and when a feed expires? How soon does an expiry free space? The simulation has neither cores that threads share nor RocksDB.
