# X3: One request with unknown fields exhausted the heap

**Found by** an independent tester of the limits, a model, in 0.4.0.

**Symptom.** A scan with 40 MiB of unknown groups, 40 KB after gzip, made a node exit with 3. A `read` token sufficed.

**Cause.** `RequestView` ran the generated parser on every body that it does not read in place, and on any request with two bodies.
That parser builds objects for each unknown field and each empty message before the validator can refuse them.

**Fix.** `BoundedParser` first walks the bytes by the schema, without allocating. It refuses more than 64 unknown fields, and more
nested messages than a legal request has: 40,000, or 524,288 for a restored page. Both calls of the parser go through it.

**Test.** `BoundedParserTest` measures the allocation for ten shapes; the patch is `port-bounded-parser`.

**Cost.** A second pass over status queries, aborts, inspections, scans and maintenance requests. Commits, stagings and reads are unchanged.
