// The documents of jobs. docs/modules/jobs.md describes their fields.

/** Names a job that a module has started. */
export interface JobKey {
  module: string;
  name: string;
  id: string;
  /** That of the caller that has started the job, if it had one. */
  tenant?: string | undefined;
}

/** No visit commits while a job is "scheduled", "paused", "cancelled" or "finished". */
export type JobState = "scheduled" | "running" | "retrying" | "pausing" | "paused" | "cancelling" | "cancelled" | "finished";

export interface Job extends JobKey {
  state: JobState;
  waiting_reason?: string;
  subject?: string;
  rows_per_second: number;
  interval_seconds?: number;
  next_due_at?: string;
  run_count: number;
  /** The failing visits, of all runs, for which those no longer wait. */
  overdue_visit_count?: number;
  /** The current or the last run. */
  run?: JobRun;
}

export interface JobRun {
  run_id: string;
  due_at: string;
  began_at: string;
  ended_at?: string;
  is_cancelled: boolean;
  visited_count: number;
  failed_count: number;
  retrying_count: number;
  unfinished_partitions: number[];
}

export interface JobPage {
  jobs: Job[];
  next_cursor?: string;
}

export interface JobFailure {
  entity: string;
  key: string;
  /** Replaces a `key` that is not valid UTF-8. */
  key_base64?: string;
  code: string;
  message: string;
  is_retrying: boolean;
  run_id: string;
}

export interface JobFailureList {
  job: Job;
  failures: JobFailure[];
}

/** "cancel-run" ends the current run, and keeps the schedule. */
export type JobAction = "pause" | "resume" | "cancel" | "cancel-run";

export function formatJobPath({ module, name, id, tenant = "" }: JobKey, ...suffix: string[]): string {
  return `/v1/jobs/${[module, name, id, ...suffix].map(encodeURIComponent).join("/")}?tenant=${encodeURIComponent(tenant)}`;
}
