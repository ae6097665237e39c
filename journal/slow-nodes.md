# Routing around a slow node

## Problem

Leadership left a node only if its disk stalled for 750 ms. On six 4-core machines in three zones, at 15,000 `cedarleaf` saves/s,
a delay of 100 ms on one node failed 24% of all saves for as long as it lasted, and a starved CPU 3%.
