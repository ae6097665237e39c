# H803: On a low disk, a small burst of writes fails a long backup

**Found by** an independent tester, a model, on real processes, as the remainder of [H800](H800-idle-low-disk-fails-backups.md). Release 0.8.0 never released a pin for lack of space.

**How it showed.** With 17% of the disk free, 8 MiB of writes after 125 s failed a running backup and export, in 2 of 2 runs. A quarter of that disk's reserve is 51 MiB.

**Cause.** `RetentionLimit.isExceededByPin` multiplied the pin's whole age by the write rate of the last 10 s.

**Fix.** Every loop records when its node wrote each 64th of the newest reserve (`WriteHistory`). A pin is released only if the node has written a quarter of a reserve since the pin's snapshot.

**Rejected.** Counting from the moment at which the leader first saw the pin: each change of leader would restart the count.

**Cost.** A restart empties the history, so a restarted leader can keep a pin for another quarter of a reserve.

**Test.** `RetentionLimitTest.keepsAnOldPinThroughASmallBurst`, an expected failure before.
