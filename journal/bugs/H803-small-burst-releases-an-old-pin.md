# H803: On a low disk, a small burst of writes fails a long backup (open)

**Found by** an independent tester, a model, on real processes, as the remainder of [H800](H800-idle-low-disk-fails-backups.md). Release 0.8.0 never released a pin for lack of space.

**How it showed.** With 17% of the disk free, 8 MiB of writes after 125 s failed a running backup and export, in 2 of 2 runs. A quarter of that disk's reserve is 51 MiB.

**Cause.** `RetentionLimit.isExceededByPin` multiplies the pin's whole age by the write rate of the last 10 s.

**Not fixed,** for lack of time. Left to try: count the bytes that the node has written since the leader first saw the pin.

**Test.** `RetentionLimitTest.keepsAnOldPinThroughASmallBurst`, an expected failure.
