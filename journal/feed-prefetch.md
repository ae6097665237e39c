# Reading a feed at the peak rate

## Question for real machines

On 15 four-core servers at 40,000 saves/s, does one consumer of one part stay within 1 s at p99, what does it cost the commits, and how fast does it catch up from 60 s behind? One machine cannot say: its nodes share cores and a disk, and have no network between them.
