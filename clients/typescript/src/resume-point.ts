import { AmbiguousResumeError, RefusalError } from "./errors.js";
import type { StagedStep, Step } from "./types.js";

type CompleteStep = StagedStep & { step: Step };

const isWrite = (step: Step) => step.op !== "check" && step.op !== "check_range";

/** Where a resumed transaction continues, and the checks that keep a retry from repeating steps. */
export class ResumePoint {
  /** Whether the caller gave no step count. */
  readonly inferred: boolean;
  readonly restoredSteps: CompleteStep[];
  readonly #id: string;
  readonly #stagedCount: number;
  /** The staged writes that new writes could repeat. */
  readonly #repeatableWrites: CompleteStep[];
  /** The count of steps that the transaction has restored or has sent to be staged. */
  #submittedCount: number;
  /** Every value that submittedCount has had. */
  readonly #submittedCounts = new Set<number>();

  /** Throws STEP_MISSING if the staged steps have a gap, or are fewer than stepCount. */
  constructor(id: string, stagedSteps: StagedStep[], stepCount: number | undefined) {
    const contiguousSteps: CompleteStep[] = [];
    for (const staged of stagedSteps) {
      if (staged.step_index !== contiguousSteps.length || !staged.step) break;
      contiguousSteps.push({ ...staged, step: staged.step });
    }
    if (contiguousSteps.length < Math.max(stepCount ?? 1, stagedSteps.length)) {
      throw new RefusalError(
        "STEP_MISSING",
        `transaction ${id} has no staged step at index ${contiguousSteps.length}`,
      );
    }
    this.inferred = stepCount === undefined;
    this.restoredSteps = contiguousSteps.slice(0, stepCount);
    this.#submittedCount = this.restoredSteps.length;
    this.#submittedCounts.add(this.#submittedCount);
    this.#id = id;
    this.#stagedCount = stagedSteps.length;
    this.#repeatableWrites = this.restoredSteps.filter(
      (staged) => this.inferred && staged.index_inferred && isWrite(staged.step),
    );
  }

  /** Throws unless steps, which begin with the restored ones, are safe to stage. */
  checkStage(steps: Step[]): void {
    this.#checkRepeat(steps, "ID_REUSED");
    this.#submittedCount = steps.length;
    this.#submittedCounts.add(this.#submittedCount);
  }

  /** Returns the boundary_indexes for the steps from firstIndex to endIndex. One step needs none. */
  getBoundaryIndexes(firstIndex: number, endIndex: number): number[] | undefined {
    return endIndex - firstIndex <= 1
      ? undefined
      : [...this.#submittedCounts].filter((index) => index >= firstIndex && index < endIndex);
  }

  /** Throws unless steps are safe to commit. */
  checkCommit(steps: Step[]): void {
    this.#checkRepeat(steps, "STEP_MISSING");
  }

  /** Throws if steps may repeat an earlier handler's writes, or add to that handler's. */
  #checkRepeat(steps: Step[], code: string): void {
    // A retry may write other keys and values than its first attempt, so no comparison excludes it.
    if (this.#repeatableWrites.length > 0 && this.#getNewWrites(steps).length > 0)
      throw this.#createAmbiguityError();
    // A repeat of the handler that staged these steps would have staged after the last of them too.
    const stagedCount = this.#stagedCount;
    if (this.#submittedCount < stagedCount && steps.length > stagedCount) {
      throw new RefusalError(
        code,
        `an earlier handler of transaction ${this.#id} staged ${stagedCount} steps, but this one has ${steps.length}`,
      );
    }
  }

  #getNewWrites(steps: Step[]): Step[] {
    return steps.slice(this.restoredSteps.length).filter(isWrite);
  }

  #createAmbiguityError(): AmbiguousResumeError {
    return new AmbiguousResumeError(
      `an earlier resume of transaction ${this.#id} staged a write at index ${String(this.#repeatableWrites[0]?.step_index)}, which the new writes may repeat; call resume(id, stepCount) with the getStagedStepCount() of the stage call that they follow`,
    );
  }
}
