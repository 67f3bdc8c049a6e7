/* tslint:disable */
/* eslint-disable */

/**
 * The rows of `import-users`.
 */
export class UserReader {
    free(): void;
    [Symbol.dispose](): void;
    /**
     * `read(maxByteCount)` returns the input's next bytes, and none at its end.
     */
    constructor(read: Function, ignored_columns: string[]);
    /**
     * Returns the JSON of `{line, id}` with `user` or `error`, and nothing at the end.
     */
    readRow(): string | undefined;
}

/**
 * Returns the text of a `cluster.json` that is given in its binary encoding.
 */
export function formatCluster(bytes: Uint8Array | number[]): string;

/**
 * Returns the `cluster.json` in `pinned` with the updates of `untrusted` whose signatures are valid.
 */
export function mergeCluster(pinned: string, untrusted: string): string;

export type InitInput = RequestInfo | URL | Response | BufferSource | WebAssembly.Module;

export interface InitOutput {
    readonly memory: WebAssembly.Memory;
    readonly __wbg_userreader_free: (a: number, b: number) => void;
    readonly formatCluster: (a: number, b: number) => [number, number, number, number];
    readonly mergeCluster: (a: number, b: number, c: number, d: number) => [number, number, number, number];
    readonly userreader_new: (a: any, b: number, c: number) => [number, number, number];
    readonly userreader_readRow: (a: number) => [number, number, number, number];
    readonly __wbindgen_malloc: (a: number, b: number) => number;
    readonly __wbindgen_realloc: (a: number, b: number, c: number, d: number) => number;
    readonly __wbindgen_free: (a: number, b: number, c: number) => void;
    readonly __wbindgen_exn_store: (a: number) => void;
    readonly __externref_table_alloc: () => number;
    readonly __wbindgen_externrefs: WebAssembly.Table;
    readonly __externref_table_dealloc: (a: number) => void;
    readonly __externref_drop_slice: (a: number, b: number) => void;
    readonly __wbindgen_start: () => void;
}

export type SyncInitInput = BufferSource | WebAssembly.Module;

/**
 * Instantiates the given `module`, which can either be bytes or
 * a precompiled `WebAssembly.Module`.
 *
 * @param {{ module: SyncInitInput }} module - Passing `SyncInitInput` directly is deprecated.
 *
 * @returns {InitOutput}
 */
export function initSync(module: { module: SyncInitInput } | SyncInitInput): InitOutput;

/**
 * If `module_or_path` is {RequestInfo} or {URL}, makes a request and
 * for everything else, calls `WebAssembly.instantiate` directly.
 *
 * @param {{ module_or_path: InitInput | Promise<InitInput> }} module_or_path - Passing `InitInput` directly is deprecated.
 *
 * @returns {Promise<InitOutput>}
 */
export default function __wbg_init (module_or_path?: { module_or_path: InitInput | Promise<InitInput> } | InitInput | Promise<InitInput>): Promise<InitOutput>;
