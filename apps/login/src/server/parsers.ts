// The module of `crates/splitpass-login-wasm`.

import { readFileSync } from "node:fs";

import { initSync } from "../../generated/parsers.js";

export { formatCluster, mergeCluster, UserReader } from "../../generated/parsers.js";

initSync({ module: readFileSync(new URL("../../generated/parsers_bg.wasm", import.meta.url)) });
