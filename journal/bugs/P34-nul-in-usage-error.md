# P34: the error for a repeated `--value=` contained NUL bytes

**Found by** an independent tester, a model, as a lead.

**How it showed.** `put a --value=x --value=y` printed a NUL byte before each value.

**Cause.** `AttachedText` prefixes a value with NUL, so that picocli does not take it for an option. picocli's error quotes the argument before its conversion.

**Fix.** `Main.reportUsageError` removes the prefix.

**Test.** `DataCommandTest#refusesBadArgumentsWithoutSending`.

**Cost.** None.
