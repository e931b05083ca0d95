// The documents of the change feed and of exports. docs/reference/feed.md describes their fields.
import type { Caller, Rejection } from "./documents.js";
import { isObject, parseJSON, type JSONObject } from "./json.js";

/** Exactly one of `cursor` and `from` is set. */
export interface ChangeRequest {
  partition: number;
  cursor?: string | undefined;
  /** "start" is where the feed was last enabled. "end" follows every acknowledged command. */
  from?: "start" | "end" | undefined;
  /** Each "entity_type/table". Limits the feed to their changes, and to the records that have one. */
  tables?: string[] | undefined;
  /** Bounds the records of a page: at most 10,000. Default: 1,000. */
  limit?: number | undefined;
  /** How long the partition waits for a record: at most 1,000. Default: 0. */
  waitMs?: number | undefined;
}

export interface ChangePage {
  records: ChangeRecord[];
  cursor: string;
  next_leaf_index: number;
  remaining_count: number;
  /** Whether `cursor` follows every command that was acknowledged before the request. `records` is then empty. */
  is_caught_up: boolean;
}

/** What one audit leaf has committed on its partition. */
export interface ChangeRecord {
  partition: number;
  leaf_index: number;
  epoch: string;
  log_index: number;
  /** Follows this record. */
  cursor: string;
  kind: "command" | "decision" | "participant" | "effect_result" | "activation" | "operation" | "epoch" | "expiry";
  time: string;
  command_id?: string;
  is_sent?: true;
  decision?: { partition: number; leaf_index: number };
  module?: string;
  code_hash?: string;
  callees?: { module: string; code_hash: string }[];
  reference_version?: number;
  caller?: Caller;
  handler?: string;
  home?: string;
  result?: JSONObject;
  result_error?: string;
  result_base64?: string;
  rejection?: Rejection;
  effect_result?: FeedEffect & { outcome: "applied" | "declined" | "needs_review" | "accepted" | "returned" | "final" };
  changes: RowChange[];
  effects?: FeedEffect[];
  sends?: FeedSend[];
  timers?: FeedTimer[];
}

interface EntityKey {
  entity_type: string;
  entity_id: string;
  key: string;
  /** Replaces a `key` that is not valid UTF-8. */
  key_base64?: string;
}

export interface RowChange extends EntityKey {
  module: string;
  table: string;
  is_deleted?: true;
  row?: JSONObject;
  /** These replace a `row` that JSON cannot hold. */
  row_error?: string;
  row_base64?: string;
}

export interface FeedEffect extends Omit<EntityKey, "key_base64"> {
  effect: string;
}

export interface FeedSend {
  command_id: string;
  module: string;
  handler: string;
}

export interface FeedTimer extends EntityKey, Partial<FeedSend> {
  timer: string;
  is_cancelled?: true;
  due_at?: string;
}

/** A part of an export. It may be empty. The last one has `tree_size`, and `cursor` unless the feed is disabled. */
export interface RowPage {
  rows: RowChange[];
  tree_size?: number;
  cursor?: string;
  next_page_token?: string;
}

export const maxFeedWaitMs = 1000;
/** Follows a page that reaches the end of a feed, so that a busy partition's pages hold many entries. */
export const feedPollDelayMs = 25;

/** Omits the parameters that are undefined. */
export function formatPagePath(
  partition: number, resource: "feed" | "rows", tables: string[], parameters: Record<string, string | number | undefined>,
): string {
  const query = new URLSearchParams(tables.map((table): [string, string] => ["table", table]));
  for (const [name, value] of Object.entries(parameters)) {
    if (value !== undefined) query.set(name, String(value));
  }
  return `/v1/partitions/${encodeURIComponent(partition)}/${resource}?${query}`;
}

export function decodePage<Page>(body: string, listName: keyof Page & string): Page {
  const page = parseJSON(body);
  if (!isObject(page) || !Array.isArray(page[listName])) throw new TypeError(`expected an array ${listName}`);
  return page as Page;
}
