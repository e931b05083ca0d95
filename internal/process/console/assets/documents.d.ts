// The fields of the HTTP API's documents that the console reads.

export interface Token { name: string; roles: string[]; modules?: string[]; tenant?: string }

export interface Status {
  node: string;
  nodes: { id: string; url: string; liveness: "up" | "down" | "unknown" }[];
  control: { leader: string };
  partitions: PartitionStatus[];
  awaited_partitions?: number[];
  archive_locations?: { url: string; state: string; detail?: string }[];
  zones?: { name: string; survives_loss: boolean; failing_groups: string[]; archive: "survives" | "stops" | "unknown" }[];
  /** Null if unknown. */
  activations: Activation[] | null;
}

export interface Activation { module: string; code_hash: string; waiting_partitions: number[]; reason?: string }

export type PartitionStatus = { id: number; leader: string; replicas: string[]; non_voter?: { node: string; current: boolean } } & (PartitionReport | { error: string });

export interface PartitionReport {
  current_replicas: string[];
  serving: boolean;
  error?: undefined;
  halt_reason?: string;
  applied_index: number;
  tree_size: number;
  lock_count: number;
  pending_attempt_count: number;
  active_code_hashes: Record<string, string>;
  outboxes: Outbox[];
  sends: { blocked_count: number; failed_count?: number };
  blocked_job_run_count?: number;
  overdue_visit_count?: number;
  paused_job_count?: number;
  indexes?: { module: string; name: string; phase: string; retired_at?: string; oversized_row_count: number }[];
  expiries?: { module: string; failed_row_count: number }[];
}

export interface Outbox {
  gateway: string;
  pending_count: number;
  needs_review_count: number;
  callback_pending_count: number;
  callback_failed_count: number;
  applied_count: number;
  declined_count: number;
  accepted_count?: number;
  returnable_count?: number;
  returned_count?: number;
  returned_after_applied_count?: number;
  unconfirmed_count?: number;
  paused: boolean;
  reconcile_since?: string;
  hold?: { since: string; causes?: string[]; refuses_commands?: boolean };
  lost_payment_count?: number;
  lost_decision_count?: number;
  last_error?: string;
  last_error_at?: string;
}

export interface Activity { time: string; latency_bounds_micros: number[]; partitions: PartitionActivity[] }

export type PartitionActivity = { id: number } & (ActivityReport | { error: string });

export interface ActivityReport {
  error?: undefined;
  node: string;
  latency_counts: number[];
  error_count: number;
  lock_holder_count: number;
  lock_holders: LockHolder[];
}

export interface PartitionSummary { id: number; state: string; error?: string; leader?: string; load?: PartitionLoad }

export interface PartitionLoad {
  command_rate: number;
  decided_rate: number;
  effect_result_rate: number;
  query_rate: number;
  busy_share: number;
  is_hot: boolean;
  stored_bytes: number;
  busiest_entities: EntityLoad[];
}

/** Only the role admin gets the ID. */
export interface EntityLoad { type: string; id?: string; share: number }

export interface LockHolder {
  command_id?: string;
  module: string;
  handler: string;
  route: number[];
  locked_at: string;
  entity_types: string[];
}

export interface Intent {
  /** Set for a payment that finishes later. */
  is_tracked?: boolean;
  previous_outcome?: string;
  /** Absent while the intent is pending. */
  revision?: string;
  partition: number;
  gateway: string;
  sequence: number;
  key: string;
  effect: string;
  entity: string;
  created_at: string;
  leaf_index: number;
  state: string;
  outcome?: string;
  detail?: string;
  callback_error?: string;
  resend_note?: string;
}

export interface EffectResult { leaf_index: number; time: string; outcome: string; key_prefix: string }

export interface DecidedLeaf { leaf_index?: number; is_pending: boolean; next_leaf_index: number; tree_size: number }

export interface EffectTrace { intents: Intent[]; results: EffectResult[]; next_leaf_index: number; tree_size: number }

export interface Module { name: string; active_code_hash?: string; versions: ModuleVersion[] }

export interface ModuleVersion { code_hash: string; deployed_at: string; commands: string[]; queries: string[]; gateways?: string[] }

export interface Receipt {
  command_id: string;
  partition: number;
  epoch: string;
  log_index: number;
  leaf_index: number;
  tree_size: number;
  audit_root: string;
  code_hash: string;
  is_home_unverified?: boolean;
}

export interface Proof {
  partition: number;
  leaf_index: number;
  tree_size: number;
  leaf: string;
  inclusion_path: string[];
  audit_root: string;
  checkpoint: string;
}

export interface Confirmation { confirmed: boolean; needs_request?: boolean; detail?: string }
