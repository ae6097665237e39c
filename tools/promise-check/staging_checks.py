"""Checks the staging requests of one transaction."""


def normalize_step(step):
    """Returns a form of step that is equal in requests and in replies."""
    return {name: str(field) for name, field in step.items() if field != ""}


def index_steps(first_index, steps):
    return dict(enumerate(map(normalize_step, steps), first_index))


def find_staging_violations(events, commit):
    """Yields a promise and a counterexample. commit is None unless the transaction committed."""
    requests = [(e, index_steps(**e["body"])) for e in events if e["kind"] == "stage_steps"]
    if not requests:
        return
    acknowledged = [(event, steps) for event, steps in requests if event["code"] == 200]
    # After 409, the request may have applied before the transaction ended.
    possible = [(event, steps) for event, steps in requests if event["code"] in (0, 200, 409, 503)]
    final_steps = index_steps(0, commit.steps) if commit else {}
    if not commit:
        for _, steps in acknowledged:
            final_steps |= steps
    for event, steps in acknowledged:
        if not steps.items() <= final_steps.items():
            yield "acknowledged steps stay staged", (event, final_steps)
    for inspection in events:
        if inspection["kind"] != "inspect_steps":
            continue
        if inspection["code"] not in (0, 200, 429, 503):
            yield "inspection during a commit", inspection
        if inspection["reply"].get("status") not in ("OPEN", "NOT_FOUND"):
            continue
        listed = inspection["reply"].get("staged_steps", [])
        listed = {staged["step_index"]: normalize_step(staged["step"]) for staged in listed}
        explained = {}
        for event, steps in possible:
            if event["start"] < inspection["end"] and steps.items() <= listed.items():
                explained |= steps
        if explained != listed:
            yield "staging applies whole or not at all", (inspection, requests)
        for event, steps in acknowledged:
            if event["end"] < inspection["start"] and not steps.items() <= listed.items():
                yield "acknowledged steps stay staged", (event, inspection)
