// The JSON documents of the HTTP API. They keep its field names, so that the CLI can read them.

/** The position of a committed command in its partition's log and audit tree. */
export interface Receipt {
  command_id: string;
  partition: number;
  /** A 64-bit integer in decimal. */
  epoch: string;
  log_index: number;
  leaf_index: number;
  tree_size: number;
  audit_root: string;
  code_hash: string;
  /** Only from `findReceipt`: the archive has lost the command's home, so this may be another entity's receipt for the same ID. */
  is_home_unverified?: boolean;
}

/** A handler's refusal of a request. It changes no state. */
export interface Rejection {
  code: string;
  message: string;
}

/** What a handler returned. Testing `rejection` narrows the type of `result`. */
export type Outcome<Result> = { result: Result; rejection?: undefined } | { result?: undefined; rejection: Rejection };

export type QueryResponse<Result> = Outcome<Result> & { session_token: string };

export type CommandResponse<Result> = QueryResponse<Result> & {
  receipt: Receipt;
  /** Whether an earlier attempt executed the command. */
  replayed: boolean;
};

/** A self-contained proof, version 1. Hashes are hexadecimal; `leaf` and the fields of `code` are base64. */
export interface Proof {
  version: number;
  partition: number;
  leaf_index: number;
  tree_size: number;
  leaf: string;
  code_hash: string;
  inclusion_path: string[];
  audit_root: string;
  consistency_path: string[];
  checkpoint: string;
  membership_chain: string[];
  code?: { preimage: string; manifest: string };
  /** The other modules that ran, in the order of their first calls. */
  callees?: { module: string; code_hash: string; code: { preimage: string; manifest: string } }[];
}

/** The authenticated client that has caused a run. */
export interface Caller {
  /** The name of the token, or "oidc:" and the subject of an OIDC token. */
  subject: string;
  /** Absent unless the token was limited to one tenant. */
  tenant?: string;
  roles: string[];
}
