# The JVM options of every node, except for its heap size. See journal/save-latency.md.
# bin/cedartx sources this file, and LocalCluster loads it as Java properties.
# The JVM writes its shared counters file during pauses, which a slow disk would lengthen.
# Less inlining cuts the optimizing compiler's work, for which a restarted node waits. See journal/inlining-and-allocation.md.
node_options="-XX:+UseCompactObjectHeaders -XX:+ExitOnOutOfMemoryError -XX:+PerfDisableSharedMem -XX:FreqInlineSize=120 -XX:InlineSmallCode=1000"
node_linux_options="-XX:+UseTransparentHugePages"
# Up to half of the heap is young. G1 lets it take G1NewSizePercent (5) of the reserve; the rest must hold
# the record indexes' growth between two collections, up to a fifth of the heap, or a full collection follows.
# What survives one collection is long-lived, and is copied once.
# Unloading classes and compiled code would pause the node for 25 ms in each marking cycle.
# Without that, each growth of the metaspace beyond MetaspaceSize causes a full collection.
node_collector_options="-XX:+UseG1GC -XX:+UnlockExperimentalVMOptions -XX:G1MaxNewSizePercent=50 -XX:G1ReservePercent=25 -XX:MaxTenuringThreshold=0 -XX:-ClassUnloadingWithConcurrentMark -XX:MetaspaceSize=256m"
# A user's option that matches this pattern replaces node_collector_options.
other_collector_pattern="-XX:[+]Use(Z|Shenandoah|Serial|Parallel)GC"
