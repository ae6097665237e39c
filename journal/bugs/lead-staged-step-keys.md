# Lead: `cedartx txn --include-steps` printed empty keys

- **Found by** a model that read the code.
- **How it showed.** With a response in the form that a node uses near the size limit of a message, each step had `partition="" item=""`.
- **Cause.** The node then omits the keys that the steps repeat. The JSON output allowed for that, and `TextResponses.formatOutcome` did not.
- **Fix.** It falls back to the step's key.
- **Tests.** `DataCommandTest.printsKeyOfStepThatOmitsItsOwn`.
- **Cost.** None.
