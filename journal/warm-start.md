# Warm starts

A node runs synthetic requests on three private nodes inside its process before it is ready.
In one run each on three nodes of two cores, the first 12 s of 5,000 saves/s failed 28,714 saves without that, and none with it.
