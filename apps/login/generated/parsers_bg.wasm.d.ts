/* tslint:disable */
/* eslint-disable */
export const memory: WebAssembly.Memory;
export const __wbg_userreader_free: (a: number, b: number) => void;
export const formatCluster: (a: number, b: number) => [number, number, number, number];
export const mergeCluster: (a: number, b: number, c: number, d: number) => [number, number, number, number];
export const userreader_new: (a: any, b: number, c: number) => [number, number, number];
export const userreader_readRow: (a: number) => [number, number, number, number];
export const __wbindgen_malloc: (a: number, b: number) => number;
export const __wbindgen_realloc: (a: number, b: number, c: number, d: number) => number;
export const __wbindgen_free: (a: number, b: number, c: number) => void;
export const __wbindgen_exn_store: (a: number) => void;
export const __externref_table_alloc: () => number;
export const __wbindgen_externrefs: WebAssembly.Table;
export const __externref_table_dealloc: (a: number) => void;
export const __externref_drop_slice: (a: number, b: number) => void;
export const __wbindgen_start: () => void;
