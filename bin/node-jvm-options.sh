# The JVM options of every node, except for its heap size. See journal/save-latency.md.
# bin/cedartx sources this file, and LocalCluster loads it as Java properties.
# The JVM writes its shared counters file during pauses, which a slow disk would lengthen.
node_options="-XX:+UseCompactObjectHeaders -XX:+ExitOnOutOfMemoryError -XX:+PerfDisableSharedMem"
node_linux_options="-XX:+UseTransparentHugePages"
# Up to half of the heap is young; a fixed size would use up G1's reserve, and cause full collections.
# What survives one collection is long-lived, and is copied once.
# Unloading classes and compiled code would pause the node for 25 ms in each marking cycle.
# Without that, each growth of the metaspace beyond MetaspaceSize causes a full collection.
node_collector_options="-XX:+UseG1GC -XX:+UnlockExperimentalVMOptions -XX:G1NewSizePercent=20 -XX:G1MaxNewSizePercent=50 -XX:MaxTenuringThreshold=0 -XX:-ClassUnloadingWithConcurrentMark -XX:MetaspaceSize=256m"
# A user's option that matches this pattern replaces node_collector_options.
other_collector_pattern="-XX:[+]Use(Z|Shenandoah|Serial|Parallel)GC"
